package httpapi

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARequestRetainsOnlyWhatItsUserAndTheNodeHaveRoomFor(t *testing.T) {
	all := &users{mostRequests: 3}
	enter := func(account string) *share {
		s, err := all.enter(account)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	want := func(err error, status int) {
		t.Helper()
		if (err == nil) != (status == 200) || err != nil && problemOf(err).status != status {
			t.Errorf("got %v, want the status %d", err, status)
		}
	}
	first, second, third, other := enter("a"), enter("a"), enter("a"), enter("b")
	_, err := all.enter("a")
	want(err, 429)
	want(first.retain(mostBytes), 200) // it is alone, so only its query's budget bounds it
	want(second.retain(smallBytes+1), 429)
	want(third.retain(smallBytes), 200)
	want(other.retain(smallBytes+1), 503)
	first.leave()
	want(second.retain(mostUserBytes-smallBytes), 200)
	want(other.retain(mostUserBytes), 200)
	for _, s := range []*share{second, third, other} {
		s.leave()
	}
	if all.retained != 0 {
		t.Errorf("%d bytes are retained by nobody", all.retained)
	}
}

func TestAUserIsPacedAloneAndOutlastsItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := &users{mostRequests: 1}
		took := func(account string, bytes int) time.Duration {
			s, _ := all.enter(account)
			defer s.leave()
			began := time.Now()
			_ = s.pay(t.Context(), bytes)
			return time.Since(began).Round(time.Millisecond)
		}
		if a, b, again := took("a", burstBytes+10*bytesPerSecond), took("b", burstBytes), took("a", bytesPerSecond); a != 10*time.Second || b != 0 || again != time.Second {
			t.Errorf("the waits were %v, %v and %v", a, b, again)
		}
	})
}
