package check

import (
	"bytes"
	"slices"
	"testing"

	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

func TestAPatchIsCheckedWithTheRowsThatAnEarlierSocketBrought(t *testing.T) {
	var all inboxes
	var client protocol.Waiting
	receive := func(socket int, frame []byte) (event *history.Event) {
		for part := range protocol.Parts(frame, false) {
			event = &history.Event{Kind: history.Received, Socket: socket, Patch: slices.Clone(part)}
			if _, err := all.join(event); err != nil {
				t.Fatal(err)
			}
		}
		return event
	}
	row := protocol.Items{}.Append(1, make([]byte, 10_000))
	receive(1, protocol.AppendRows(nil, protocol.Items{}.Append(1, []byte("forgotten")), 0, false))
	receive(1, protocol.AppendRows(nil, row, 0, false))
	_, _ = client.Add(protocol.AppendRows(nil, row, 0, false))

	all.hello(2, &protocol.Hello{Ahead: client.Offer(7)})
	receive(2, protocol.AppendReuse(nil, protocol.Bitmap{1}))
	receive(2, protocol.AppendTake(nil, protocol.Bitmap{1}, false))
	want := (&protocol.Patch{Puts: row, PutCount: 1}).Append(nil)
	if got := receive(2, new(protocol.Patch).Append(nil)).Patch; !bytes.Equal(got, want) {
		t.Errorf("the patch has %d bytes, and not %d", len(got), len(want))
	}
}
