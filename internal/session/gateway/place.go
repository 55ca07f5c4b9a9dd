package gateway

import (
	"github.com/levada-sync/levada/internal/session/place"
	"github.com/levada-sync/levada/protocol"
)

// sendHome returns nil for a client that is to stay. It comes before any of the client's views is opened.
func (c *arrival) sendHome(hello *protocol.Hello) *protocol.Error {
	s := c.server
	if !c.takesPlace(hello) || hello.Placed || s.HasCrowd() { // in a crowd, it would wait for a second handshake
		return nil
	}
	home := s.cfg.Placer.Steer(c.who.User, c.who.Claims, hello.Movable)
	if home == nil {
		return nil
	}
	s.counters.sentHome.Add(1)
	c.socket.Send(home)
	reason := protocol.Errorf(protocol.Draining, "the clients that share this one's rows are on another node")
	reason.Try = home.Home
	return reason
}

func (c *arrival) takesPlace(hello *protocol.Hello) bool {
	return c.server.cfg.Placer != nil && hello.Places && !hello.Once && !c.who.SignedOut
}

// takeSeat returns nil for a client that takes no place.
func (c *arrival) takeSeat(hello *protocol.Hello) *place.Seat {
	if !c.takesPlace(hello) {
		return nil
	}
	socket, cover, inviter := c.socket, &c.socket.session.cover, &c.server.spares.inviter
	return c.server.cfg.Placer.Seat(c.who.User, c.who.Claims, func(p *protocol.Place) bool {
		if cover.Watched() && !inviter.HasRoom() { // the client would drop its spare, and not be invited to dial another
			return false
		}
		socket.Send(p)
		return true
	})
}
