package zone_test

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/row/zone"
)

// source has one zone, and answers after a delay.
type source struct {
	delay     time.Duration
	isDown    atomic.Bool
	questions atomic.Int32
	shift     atomic.Int64
}

func (s *source) answer() error {
	s.questions.Add(1)
	time.Sleep(s.delay)
	if s.isDown.Load() {
		return errors.New("it is down")
	}
	return nil
}

func (s *source) Names() ([]string, error) { return []string{"Asia/Tokyo"}, s.answer() }
func (s *source) Changes(...string) ([][]zone.Change, error) {
	return [][]zone.Change{{{At: zone.Start, Offset: 9*3600 + s.shift.Load()}}}, s.answer()
}

func find(b *zone.Book, name string) (rules *zone.Rules, err error) {
	err = zone.Patiently(func() error { rules, err = b.Find(name); return err }, func() {})
	return rules, err
}

func TestACrowdAndItsMistakesCostTwoQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &source{delay: 100 * time.Millisecond}
		book := zone.NewBook(s)
		var crowd sync.WaitGroup
		for i := range 100 {
			crowd.Go(func() {
				if rules, err := find(book, []string{"Asia/Tokyo", "asia/tokyo"}[i%2]); err != nil || rules.Offset(0) != 9*3600 {
					t.Error(rules, err)
				}
				if _, err := find(book, "Asia/"+strings.Repeat("x", i)); !errors.Is(err, zone.ErrUnknown) {
					t.Error(err)
				}
			})
		}
		crowd.Wait()
		if n := s.questions.Load(); n != 2 {
			t.Errorf("%d questions", n)
		}
	})
}

func TestNobodyWaitsLongForASourceThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &source{delay: 10 * time.Second}
		s.isDown.Store(true)
		book := zone.NewBook(s)
		for _, wait := range []time.Duration{time.Second, 0} {
			start := time.Now()
			_, err := find(book, "Asia/Tokyo")
			if _, ok := errors.AsType[*zone.Pending](err); !ok || strings.Contains(err.Error(), "it is down") || time.Since(start) != wait {
				t.Errorf("after %v: %v", time.Since(start), err)
			}
			time.Sleep(time.Minute)
		}
		s.isDown.Store(false)
		for range 2 {
			find(book, "Asia/Tokyo")
			time.Sleep(time.Minute)
		}
		if _, err := find(book, "Asia/Tokyo"); err != nil {
			t.Error(err)
		}
	})
}

func TestNewRulesAreNoticedWithinAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, reports := new(source), make(chan error, 10)
		book := zone.NewBook(s)
		go book.Watch(t.Context(), func(err error) { reports <- err })
		time.Sleep(90 * time.Minute)
		if s.questions.Load() != 0 {
			t.Error("a book that nobody has used asked a question")
		}
		find(book, "Asia/Tokyo")
		time.Sleep(2 * time.Hour)
		s.shift.Store(3600)
		time.Sleep(time.Hour)
		if rules, _ := find(book, "Asia/Tokyo"); len(reports) != 1 || rules.Offset(0) != 10*3600 {
			t.Errorf("%d reports, and the offset %d", len(reports), rules.Offset(0))
		}
	})
}

func TestEachRunOfTheSourceIsConfirmedOnce(t *testing.T) {
	s := new(source)
	book := zone.NewBook(s)
	if err := book.Confirm(1); err != nil || s.questions.Load() != 0 {
		t.Errorf("a book that nobody has used asked %d questions: %v", s.questions.Load(), err)
	}
	find(book, "Asia/Tokyo")
	if err := errors.Join(book.Confirm(1), book.Confirm(2), book.Confirm(2)); err != nil || s.questions.Load() != 4 {
		t.Errorf("%d questions: %v", s.questions.Load(), err)
	}
	s.shift.Store(3600)
	s.isDown.Store(true)
	if err := book.Confirm(3); err == nil || errors.Is(err, zone.ErrChanged) {
		t.Errorf("without an answer: %v", err)
	}
	s.isDown.Store(false)
	first, second := book.Confirm(3), book.Confirm(3)
	if rules, _ := find(book, "Asia/Tokyo"); !errors.Is(first, zone.ErrChanged) || second != nil || rules.Offset(0) != 10*3600 {
		t.Errorf("%v, then %v, and the offset %d", first, second, rules.Offset(0))
	}
}
