package client

import (
	"encoding/json"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/client/core"
)

// Presence is who else is in a room, or why the client is not.
type Presence = core.Presence

// Room is the client's place in the room of one row, as docs/presence.md describes it.
type Room struct {
	client  *Client
	seat    *core.Seat
	shown   atomic.Pointer[Presence]
	changed chan struct{}
}

// Enter puts the client in the room of the row with a primary key, and again after each disconnection, until Leave.
// The state must marshal to a JSON object of at most protocol.MaxStateBytes.
func (c *Client) Enter(table string, key Values, state any) (*Room, error) {
	literals, err := key.literals()
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(state)
	if err != nil {
		return nil, err
	}
	r := &Room{client: c, changed: make(chan struct{}, 1)}
	err = c.step(func(time.Time) (err error) {
		if r.seat, err = c.core.Enter(table, literals, text); err == nil {
			c.rooms[r] = struct{}{}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return r, nil
}

// Set replaces the state that the others see. Call it as often as you like: only the latest is sent.
func (r *Room) Set(state any) error {
	text, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return r.client.step(func(time.Time) error {
		if _, open := r.client.rooms[r]; !open {
			return ErrClosed
		}
		return r.seat.Set(text)
	})
}

// Presence returns what is known of the room now.
func (r *Room) Presence() Presence { return *r.shown.Load() }

// Changed has a value whenever the Presence has changed since it was last received from, and at first.
// It is closed by Leave, or with the client.
func (r *Room) Changed() <-chan struct{} { return r.changed }

// Leave takes the client out of the room.
func (r *Room) Leave() { r.client.tell(func(time.Time) { r.end() }) }

func (r *Room) show() {
	if r.shown.Swap(r.seat.Presence) != r.seat.Presence {
		signal(r.changed)
	}
}

func (r *Room) end() {
	if _, open := r.client.rooms[r]; open {
		r.client.core.Leave(r.seat)
		r.show()
		delete(r.client.rooms, r)
		close(r.changed)
	}
}
