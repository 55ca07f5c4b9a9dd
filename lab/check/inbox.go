package check

import (
	"slices"

	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

// inboxes puts together the messages and patches that a client was sent in several frames. The zero value is ready.
type inboxes struct {
	bySocket map[int]*inbox
}

type inbox struct {
	joiner  protocol.Joiner
	waiting protocol.Waiting
	ever    []protocol.Items // the bundles of each frame that has come ahead on this socket
}

func (all *inboxes) of(socket int) *inbox {
	if all.bySocket == nil {
		all.bySocket = map[int]*inbox{}
	}
	if all.bySocket[socket] == nil {
		all.bySocket[socket] = new(inbox)
	}
	return all.bySocket[socket]
}

// hello finds the rows that a hello describes among all that the client was ever sent ahead, since a history does not
// tell which of those it has kept.
func (all *inboxes) hello(socket int, hello *protocol.Hello) {
	var ever []protocol.Items
	for _, in := range all.bySocket {
		if len(hello.Ahead) > 0 {
			ever = slices.Concat(ever, in.ever, in.waiting.Bundles())
		}
	}
	in := all.of(socket)
	in.joiner = protocol.Joiner{}
	in.waiting.Restart(hello.Ahead, ever)
}

// join gives an event the message or the patch that is whole with its frame, and reports false if there is none.
func (all *inboxes) join(event *history.Event) (bool, error) {
	in, frame, binary := all.of(event.Socket), event.Patch, event.Patch != nil
	if !binary {
		frame = event.Message
	}
	whole, binary, err := in.joiner.Add(frame, binary)
	if err != nil || in.joiner.Midway() {
		return false, err
	} else if !binary {
		event.Patch, event.Message = nil, whole
		return true, nil
	}
	had := len(in.waiting.Rows())
	if event.Patch, err = in.waiting.Add(whole); event.Patch == nil && err == nil {
		in.ever = slices.AppendSeq(in.ever, slices.Concat(in.waiting.Rows()[had:]...).Bundles())
	}
	return event.Patch != nil, err
}
