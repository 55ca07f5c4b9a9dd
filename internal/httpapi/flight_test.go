package httpapi

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// airport has writes that each take some time, and counts how they end.
type airport struct {
	users
	begun, finished, cancelled atomic.Int32
}

func (a *airport) request(key string, takes, patience time.Duration) (sent bool, err error) {
	s, _ := a.enter("a")
	defer s.leave()
	_ = s.retain(megabyte)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_, sent, err = s.fly(ctx, key, func(ctx context.Context, sent *atomic.Bool) (outcome, error) {
		a.begun.Add(1)
		sent.Store(true)
		select {
		case <-time.After(takes):
			a.finished.Add(1)
		case <-ctx.Done():
			a.cancelled.Add(1)
		}
		return outcome{}, ctx.Err()
	})
	return sent, err
}

func (a *airport) want(t *testing.T, begun, finished, cancelled, megabytes int) {
	t.Helper()
	synctest.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	got := fmt.Sprint(a.begun.Load(), a.finished.Load(), a.cancelled.Load(), a.retained/megabyte)
	if want := fmt.Sprint(begun, finished, cancelled, megabytes); got != want {
		t.Errorf("begun, finished, cancelled and MiB are %s, want %s", got, want)
	}
}

func TestAWriteOutlastsItsCallerAndARepeatWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &airport{users: users{mostRequests: 256}}
		for range 10 {
			if sent, err := a.request("key", 5*time.Minute, longestWait); err == nil || !sent {
				t.Fatalf("sent: %v; %v", sent, err)
			}
			time.Sleep(4 * time.Second)
		}
		a.want(t, 1, 0, 0, 1)
		if _, err := a.request("key", 0, longestWait); err != nil {
			t.Error(err)
		}
		a.want(t, 2, 2, 0, 0)
		_, _ = a.request("forgotten", time.Hour, time.Second)
		time.Sleep(unattendedTime)
		a.want(t, 3, 2, 1, 0)
	})
}

func TestWritesThatNobodyWaitsForGiveUpTheirPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &airport{users: users{mostRequests: 256}}
		for i := range mostWriters {
			go a.request(fmt.Sprint(i), time.Hour, 10*time.Second)
		}
		synctest.Wait()
		if sent, err := a.request("early", 0, time.Second); err == nil || sent {
			t.Errorf("with every place attended, sent: %v; %v", sent, err)
		}
		if _, err := a.request("patient", 0, longestWait); err != nil {
			t.Error(err)
		}
		a.want(t, mostWriters+1, 1, 1, mostWriters-1)
		time.Sleep(unattendedTime)
	})
}
