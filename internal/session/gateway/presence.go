package gateway

import (
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/session/presence"
	"github.com/levada-sync/levada/protocol"
)

// atSeat passes on a message of presence. A socket that sends none has no Visitor.
func (c *session) atSeat(id string, pass func(*presence.Visitor)) error {
	switch {
	case c.server.cfg.Rooms == nil:
		return protocol.Errorf(protocol.BadMessage, "the welcome did not offer presence")
	case len(id) > protocol.MaxSeatID:
		return protocol.Errorf(protocol.BadMessage, "a seat's id may have %d bytes", protocol.MaxSeatID)
	case c.signedOut:
		c.socket.Send(&protocol.Outside{ID: id, Code: protocol.Forbidden, Message: "a signed-out client cannot enter a room"})
		return nil
	case c.visitor == nil:
		c.visitor = c.server.cfg.Rooms.Visit(c.credentials.who.User, &c.socket, c.group)
	}
	pass(c.visitor)
	return nil
}

func (c *session) enterRoom(m *protocol.Enter) error {
	if !c.reader.meter.payToRead(sched.EnterPrice) {
		return errGone
	}
	return c.atSeat(m.ID, func(v *presence.Visitor) { v.Enter(m) })
}
