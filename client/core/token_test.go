package core

import (
	"bytes"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestAUserIsTheSameHoweverItsTokenEscapesIt(t *testing.T) {
	h, config := newHarness(t), testConfig()
	config.User = "josé"
	h.Core = New(config, h.now)
	const escaped = `{"sub": "jos\u00e9"}`
	if h.SetToken(h.now, jwt(escaped)); h.Status().Stopped != nil {
		t.Fatal(h.Status().Stopped)
	}
	h.write(`{"delete": "note", "row": {"id": 1}}`)
	earlier := bytes.Replace(h.disk, []byte("é"), []byte(`\\u00e9`), 1)
	for _, config.User = range []string{"", "josé"} {
		c, err := Restore(config, h.now, earlier)
		if err != nil {
			t.Fatal(err)
		}
		if c.SetToken(h.now, jwt(escaped)); c.Status().Stopped != nil || c.Status().Pending != 1 {
			t.Errorf("%+v", c.Status())
		}
	}
}

func TestAnotherUsersTokenTakesTheSavedRowsAndGroupAway(t *testing.T) {
	h := liveHarness(t)
	var err error
	if h.Core, err = Restore(testConfig(), h.now, h.disk); err != nil {
		t.Fatal(err)
	}
	id := h.open(allNotes)
	h.take()
	h.SetToken(h.now, jwt(`{"sub": 2}`))
	if hello := h.connect(); hello.Client != "" {
		t.Errorf("it has the id %s", hello.Client)
	}
	h.shows(id, "partial")
	h.patch(protocol.Patch{First: true, Reset: true, Queries: complete(1)}, nil)
	h.shows(id, "complete")
}

func TestRowsThatWereSavedUnderAnotherNameAreNotShown(t *testing.T) {
	h, config := liveHarness(t), testConfig()
	config.User = "2"
	for _, h.token.user = range []string{"", "2"} {
		if c, err := Restore(config, h.now, h.Save()); err != nil || c.synced.replica != nil || c.client != "" {
			t.Errorf("under the name %q it has the rows or the group, or the error %v", h.token.user, err)
		}
	}
}

func TestAWriteDoesNotOvertakeTheTokenThatItWasMadeUnder(t *testing.T) {
	h, switched := liveHarness(t), jwt(`{"sub": 1, "org": 2}`)
	h.SetToken(h.now, jwt(`{"sub": 1, "org": 1}`))
	h.take()
	h.SetToken(h.now, switched)
	h.write(`{"delete": "note", "row": {"id": 1}}`)
	h.sent("")
	h.patch(protocol.Patch{Claims: true}, nil)
	h.sent(`{"type":"token","token":"` + switched + `"}; write 1 settled 0`)
}
