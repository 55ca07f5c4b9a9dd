package zone_test

import (
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/row/zone"
)

// source has Tokyo and some further zones, and takes a delay for each answer.
type source struct {
	delay    time.Duration
	further  []string
	isDown   atomic.Bool
	sessions atomic.Int32
	shift    atomic.Int64
}

func (s *source) answer() error {
	time.Sleep(s.delay)
	if s.isDown.Load() {
		return errors.New("it is down")
	}
	return nil
}

func (s *source) Names() ([]string, error) {
	s.sessions.Add(1)
	return append([]string{"Asia/Tokyo"}, s.further...), s.answer()
}

func (s *source) Changes(names iter.Seq[string], found func([]zone.Change)) error {
	s.sessions.Add(1)
	for name := range names {
		if err := s.answer(); err != nil {
			return err
		}
		found([]zone.Change{{At: zone.Start, Offset: int64(len(name)) + s.shift.Load()}})
	}
	return nil
}

const tokyo = int64(len("Asia/Tokyo"))

func find(b *zone.Book, name string) (rules *zone.Rules, err error) {
	err = zone.Patiently(func() error { rules, err = b.Find(name); return err })
	return rules, err
}

func TestACrowdAndItsMistakesCostTwoQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &source{delay: 100 * time.Millisecond}
		book := zone.NewBook(s)
		var crowd sync.WaitGroup
		for i := range 100 {
			crowd.Go(func() {
				if rules, err := find(book, []string{"Asia/Tokyo", "asia/tokyo"}[i%2]); err != nil ||
					rules.Offset(0) != tokyo {
					t.Error(rules, err)
				}
				if _, err := find(book, "Asia/"+strings.Repeat("x", i)); !errors.Is(err, zone.ErrUnknown) {
					t.Error(err)
				}
			})
		}
		crowd.Wait()
		if n := s.sessions.Load(); n != 2 {
			t.Errorf("%d questions", n)
		}
	})
}

// So a node's clients arrive at another in a drain.
func TestManyZonesAreReadInOneSessionAndTheMostWantedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &source{delay: 50 * time.Millisecond}
		for i := range 120 {
			s.further = append(s.further, fmt.Sprintf("Area/%c%c", 'a'+i/26, 'a'+i%26))
		}
		book := zone.NewBook(s)
		var users sync.WaitGroup
		want := func(name string, within time.Duration) {
			users.Go(func() {
				began := time.Now()
				if _, err := find(book, name); err != nil || time.Since(began) > within {
					t.Errorf("%s after %v: %v", name, time.Since(began), err)
				}
			})
		}
		for _, name := range s.further {
			want(name, time.Minute)
		}
		time.Sleep(time.Second)
		want("Asia/Tokyo", 2*s.delay)
		want("Asia/Tokyo", 2*s.delay)
		if users.Wait(); s.sessions.Load() != 2 {
			t.Errorf("%d sessions", s.sessions.Load())
		}
	})
}

func TestASourceThatIsDownIsAskedOnceASecondUntilItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(source)
		s.isDown.Store(true)
		book := zone.NewBook(s)
		for start := time.Now(); time.Since(start) < 10*time.Second; {
			_, err := find(book, "Asia/Tokyo")
			if _, ok := errors.AsType[*zone.Pending](err); !ok || strings.Contains(err.Error(), "it is down") {
				t.Fatal(err)
			}
		}
		s.isDown.Store(false)
		if _, err := find(book, "Asia/Tokyo"); err != nil || s.sessions.Load() != 11+2 {
			t.Errorf("after %d sessions: %v", s.sessions.Load(), err)
		}
	})
}

// Browsers give Asia/Calcutta for Asia/Kolkata, and some builds of Postgres have only the present names.
func TestAZoneIsFoundByItsFormerOrItsPresentName(t *testing.T) {
	book := zone.NewBook(&source{further: []string{"Asia/Kolkata", "Asia/Saigon", "Europe/Kiev", "Europe/Kyiv"}})
	for asked, read := range map[string]string{"Asia/Calcutta": "Asia/Kolkata", "Asia/Ho_Chi_Minh": "Asia/Saigon"} {
		if rules, err := find(book, asked); err != nil || rules.Name != strings.ToLower(asked) ||
			rules.Offset(0) != int64(len(read)) {
			t.Errorf("%s: %+v, %v", asked, rules, err)
		}
	}
}

func TestNewRulesAreNoticedWithinAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(source)
		book := zone.NewBook(s)
		var reports atomic.Int32
		go book.Watch(t.Context(), func() { reports.Add(1); book.Forget() })
		time.Sleep(90 * time.Minute)
		if s.sessions.Load() != 0 {
			t.Error("a book that nobody has used asked a question")
		}
		find(book, "Asia/Tokyo")
		time.Sleep(2 * time.Hour)
		s.shift.Store(3600)
		time.Sleep(time.Hour)
		if rules, _ := find(book, "Asia/Tokyo"); reports.Load() != 1 || rules.Offset(0) != tokyo+3600 {
			t.Errorf("%d reports, and the offset %d", reports.Load(), rules.Offset(0))
		}
	})
}

func TestNoAnswerFromBeforeARestartOfTheSourceIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &source{delay: time.Second}
		book := zone.NewBook(s)
		if !book.Outlived(1) || book.Outlived(1) || !book.Outlived(2) {
			t.Error("a run is not told exactly once")
		}
		go func() {
			time.Sleep(3 * s.delay / 2) // in the middle of the zone
			book.Forget()
			time.Sleep(s.delay)
			s.shift.Store(3600)
		}()
		if rules, err := find(book, "Asia/Tokyo"); err != nil || rules.Offset(0) != tokyo+3600 {
			t.Error(rules, err)
		}
	})
}
