package network

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

// The guest reads nothing until the node has written far more than the kernel would hold for it.
func TestTheTapTellsWhenAMessageArrivedAndNotWhenItWasRead(t *testing.T) {
	const messages = 128
	payload, written := bytes.Repeat([]byte{7}, 1<<20), make(chan string)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _, _, _ := ws.UpgradeHTTP(r, w)
		defer conn.Close()
		hello, _ := wsutil.ReadClientText(conn)
		for range messages {
			_ = wsutil.WriteServerBinary(conn, payload)
		}
		written <- r.URL.String() + " " + string(hello)
	}))
	defer node.Close()
	tap, err := StartTap(t.Context(), NewDialer(nil, nil))
	if err != nil {
		t.Fatal(err)
	}
	guest, _, _, err := ws.Dial(t.Context(), "ws://"+tap+"/"+node.Listener.Addr().String()+"/sync?spare")
	if err != nil {
		t.Fatal(err)
	}
	defer guest.Close()
	began := time.Now().UnixMicro()
	_ = wsutil.WriteClientText(guest, []byte("hello"))
	if got := <-written; got != "/sync?spare hello" {
		t.Errorf("the node got %q", got)
	}
	woke := time.Now().UnixMicro()
	for i := range messages {
		var stamp struct {
			Arrived int64 `json:"arrived_us"`
		}
		text, _ := readFrame(guest)
		message, _ := readFrame(guest)
		if json.Unmarshal(text.Payload, &stamp) != nil || !bytes.Equal(message.Payload, payload) {
			t.Fatalf("message %d did not come whole, after its stamp", i)
		}
		if stamp.Arrived < began || i < messages/2 && stamp.Arrived > woke {
			t.Fatalf("message %d arrived at %d, which is not between %d and %d", i, stamp.Arrived, began, woke)
		}
	}
	if _, err := readFrame(guest); err != io.EOF {
		t.Errorf("after the node hung up, the guest read %v", err)
	}
}
