//go:build cgo

package bridge

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"
)

// open returns a client that never dials, since it gets no token.
func open(t testing.TB, directory string, wake func()) uintptr {
	reply := Open(fmt.Appendf(nil, `{"addrs": ["localhost:1"], "user": "1", "directory": %q}`, directory), wake)
	handle := uintptr(gjson.GetBytes(reply, "client").Uint())
	if handle == 0 {
		t.Fatalf("%s", reply)
	}
	t.Cleanup(func() { Close(handle) })
	return handle
}

const insert = `{"do": "write", "ops": [{"insert": "note", "serial": "id", "row": {"body": "a"}}]}`

func TestACloseAmidCallsLosesNoWriteAndEndsTheWakes(t *testing.T) {
	directory, written := t.TempDir(), new(atomic.Int64)
	for range 20 {
		var handle atomic.Uintptr
		var closed atomic.Bool
		woken := make(chan struct{}, 1)
		handle.Store(open(t, directory, func() {
			if Events(handle.Load()); closed.Load() {
				t.Error("wake ran after the close")
			}
			select {
			case woken <- struct{}{}:
			default:
			}
		}))
		if pending := gjson.GetBytes(Events(handle.Load()), `#(event=="status").pending`).Int(); pending != written.Load() {
			t.Fatalf("%d writes are pending, of %d", pending, written.Load())
		}
		var threads sync.WaitGroup
		for range 4 {
			threads.Go(func() {
				for range 20 {
					Call(handle.Load(), []byte(`{"do": "open", "query": {"from": "note"}}`))
					if reply := Call(handle.Load(), []byte(insert)); gjson.GetBytes(reply, "write").Exists() {
						written.Add(1)
					} else if gjson.GetBytes(reply, "error.code").Str != "closed" {
						t.Errorf("%s", reply)
					}
				}
			})
		}
		<-woken
		Close(handle.Load())
		closed.Store(true)
		threads.Wait()
	}
}

func TestAPanicInACallIsAnError(t *testing.T) {
	handlers["fail"] = func(*session, []byte) (any, error) { panic("a bug") }
	defer delete(handlers, "fail")
	handle := open(t, "", nil)
	if reply := Call(handle, []byte(`{"do": "fail"}`)); gjson.GetBytes(reply, "error.code").Str != "internal" {
		t.Errorf("%s", reply)
	}
	if reply := Call(handle, []byte(insert)); gjson.GetBytes(reply, "write").Int() != 1 {
		t.Errorf("the next call gave %s", reply)
	}
}

func FuzzCall(f *testing.F) {
	for _, request := range []string{
		insert, `{"do": "mutate", "name": "m", "args": [1], "guess": [{"delete": "note", "row": {"id": 1}}]}`,
		`{"do": "open", "declaration": {"from": "note", "where": {"optional": ["id", "in", {"param": "p", "max": 2}]},
			"orders": [[["id", "asc"]]], "limit": 2, "paged": true}, "params": {"p": [1]}, "limit": 1, "filters": [1]}`,
		`{"do": "open", "query": {"from": "note", "where": {"not": true}, "limit": 1}}`, `{"do": "retry", "write": 1}`,
		`{"do": "is_pending", "table": "note", "key": {"id": 1}}`,
	} {
		f.Add(request)
	}
	f.Fuzz(func(t *testing.T, request string) {
		if gjson.Get(request, "do").Str == "token" {
			return // the client would dial
		}
		handle := open(t, "", nil)
		for _, text := range [][]byte{Call(handle, []byte(request)), Events(handle)} {
			if !gjson.ValidBytes(text) || strings.Contains(string(text), `"code":"internal"`) {
				t.Errorf("%s", text)
			}
		}
	})
}
