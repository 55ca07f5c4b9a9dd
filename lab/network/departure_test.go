package network

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"
)

func TestAMessageDepartsWithItsLastByte(t *testing.T) {
	stream, long := []byte("GET /sync HTTP/1.1\r\nHost: a\r\n\r\n"), strings.Repeat("x", 300)
	var ends []int
	for _, frame := range []ws.Frame{
		ws.NewTextFrame([]byte(long)), ws.NewFrame(ws.OpText, false, []byte("cl")), ws.NewPongFrame([]byte("p")),
		ws.NewFrame(ws.OpContinuation, true, []byte("ose")),
	} {
		stream = append(stream, ws.MustCompileFrame(ws.MaskFrame(frame))...)
		ends = append(ends, len(stream))
	}
	for size := 1; size <= len(stream); size++ {
		var d Departures
		var got []string
		for piece, written := range slices.Collect(slices.Chunk(stream, size)) {
			for _, message := range d.Take(written) {
				got = append(got, fmt.Sprint(piece, " ", string(message)))
			}
		}
		want := []string{fmt.Sprint((ends[0]-1)/size, " ", long), fmt.Sprint((ends[3]-1)/size, " close")}
		if !slices.Equal(got, want) {
			t.Fatalf("in writes of %d bytes: %q", size, got)
		}
	}
}
