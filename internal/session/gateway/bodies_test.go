package gateway

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestABodyIsReadWholeUpToItsLimit(t *testing.T) {
	const limit = 100_000
	var b Bodies
	for _, size := range []int{0, 1, 512, 513, smallMessageBytes, limit, limit + 1} {
		want := bytes.Repeat([]byte("0123456"), size)[:size]
		got, release, err := b.Read(iotest.DataErrReader(iotest.HalfReader(bytes.NewReader(want))), limit, new(Budget))
		if size > limit && err == ErrLongBody {
			continue
		} else if size > limit || err != nil || !bytes.Equal(got, want) {
			t.Fatalf("of %d bytes, %d were read: %v", size, len(got), err)
		}
		release()
	}
	if _, _, err := b.Read(iotest.TimeoutReader(bytes.NewReader(make([]byte, limit))), limit, nil); err != iotest.ErrTimeout {
		t.Errorf("a body that broke off gave %v", err)
	}
	if used := b.bytes.used.Load(); used != 0 {
		t.Errorf("%d bytes are charged to nobody", used)
	}
}

func TestUnfinishedBodiesTakeNoMoreThanUnfinishedMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const users, each = 8, 20
		var b Bodies
		var budgets [users]Budget
		var senders []*io.PipeWriter
		outcomes, almost := make(chan error, users*each), make([]byte, protocol.MaxWriteBytes-1)
		for i := range users * each {
			body, sender := io.Pipe()
			go func() {
				_, release, err := b.Read(body, protocol.MaxWriteBytes, &budgets[i/each])
				if err == nil {
					release()
				}
				outcomes <- err
			}()
			_, _ = sender.Write(almost) // a refused body is read to its end too
			synctest.Wait()
			if all, own := b.bytes.used.Load(), budgets[i/each].used.Load(); all > largeMessageBytes/2 || own > mostUserBytes {
				t.Fatalf("the bodies take %d bytes, and one user's %d", all, own)
			}
			senders = append(senders, sender)
		}
		if _, _, err := b.Read(bytes.NewReader(make([]byte, modestUserBytes/2)), protocol.MaxWriteBytes, new(Budget)); err != nil {
			t.Errorf("another user's body was refused: %v", err)
		}
		read := 0
		for _, sender := range senders {
			sender.Close()
			if err := <-outcomes; err == nil {
				read++
			} else if refusal, _ := errors.AsType[*protocol.Error](err); refusal == nil || refusal.Code != protocol.Overloaded {
				t.Fatal(err)
			}
		}
		if read == 0 || read*protocol.MaxWriteBytes > largeMessageBytes {
			t.Errorf("%d bodies were kept at once", read)
		}
	})
}

func TestABodyWaitsForNoLongerOneAndForOneOfEachUsers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Bodies
		waited := func(user *Sender, size int) (wait time.Duration) {
			began := time.Now()
			_, _ = b.Decode(t.Context(), make([]byte, size), user, func() error {
				wait = time.Since(began)
				time.Sleep(time.Second)
				return nil
			})
			return wait
		}
		var flood sync.WaitGroup
		flooder := new(Sender)
		for range 7 {
			flood.Go(func() { waited(flooder, protocol.MaxWriteBytes) })
		}
		time.Sleep(time.Second / 2)
		for size, want := range map[int]time.Duration{10_000: 0, 100_000: 0, protocol.MaxWriteBytes: time.Second} {
			if wait := waited(new(Sender), size); wait > want {
				t.Errorf("a body of %d bytes waited for %v", size, wait)
			}
		}
		flood.Wait()
	})
}
