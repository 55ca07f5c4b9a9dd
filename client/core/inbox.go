package core

import (
	"time"

	"github.com/levada-sync/levada/protocol"
)

// gotEvery is how often, at most, the node is told that parts keep coming.
const gotEvery = 2 * time.Second

// inbox turns what a socket brings into whole messages and patches.
type inbox struct {
	driver  *driver
	joiner  protocol.Joiner
	waiting protocol.Waiting // outlasts the socket
	tellAt  time.Time        // zero until the socket has brought a part
}

// restart is for a new socket. It returns what the hello says of the rows that wait.
func (in *inbox) restart(salt protocol.Salt) protocol.Content {
	in.joiner, in.tellAt = protocol.Joiner{}, time.Time{}
	return in.waiting.Offer(salt)
}

// add takes a frame, and reports whether a message or a patch is whole with it.
func (in *inbox) add(frame []byte, binary bool) (whole []byte, isBinary, ok bool, err error) {
	d := in.driver
	if whole, isBinary, err = in.joiner.Add(frame, binary); err == nil && isBinary && !in.joiner.Midway() {
		whole, err = in.waiting.Add(whole)
	}
	if in.waiting.Answer {
		in.waiting.Answer = false
		d.send(&protocol.Got{Parts: in.joiner.Parts, Rows: in.waiting.Frames})
	}
	if err != nil || whole != nil || !binary {
		return whole, isBinary, err == nil, err
	}
	if d.due(in.tellAt) && in.joiner.Midway() {
		d.send(&protocol.Got{Parts: in.joiner.Parts})
	}
	if in.tellAt.IsZero() || d.due(in.tellAt) {
		in.tellAt = d.now.Add(gotEvery)
	}
	d.link.Midway(d.now)
	return nil, false, false, nil
}
