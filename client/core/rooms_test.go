package core

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestASeatNamesTheMembersThatItShowsToItsNextNode(t *testing.T) {
	h, welcome := liveHarness(t), &protocol.Welcome{Presence: true}
	h.welcome.Presence = true
	seat, err := h.Enter("note", nil, []byte("{}"))
	if err != nil {
		t.Fatal(err)
	}
	h.say(&protocol.Entered{ID: seat.enter.ID, Room: "r", Member: "me"})
	h.say(&protocol.RoomNews{Room: "r", All: true, Members: []protocol.Member{{ID: "ada"}, {ID: "me"}, {ID: "ben"}}})
	h.rooms.receive(welcome) // as in a hand-over
	h.until(func(e Effects) bool { return len(e.Send) > 0 })
	h.sentText(`"others":"ada ben"`)
}
