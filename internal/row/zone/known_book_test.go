//go:build knownbugs

package zone_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/row/zone"
)

// atlas is a source that is well, and has many zones.
type atlas []string

func (a atlas) Names() ([]string, error) { return a, nil }

func (a atlas) Changes(names ...string) (all [][]zone.Change, _ error) {
	time.Sleep(50 * time.Millisecond) // for a login and a query
	for range names {
		all = append(all, []zone.Change{{At: zone.Start}})
	}
	return all, nil
}

// So a node's clients arrive at another in a drain. The clock is real, since synctest cannot wait behind a mutex.
func TestNoZoneIsRefusedThoughManyAreWantedAtOnce(t *testing.T) {
	var names atlas
	for i := range 120 {
		names = append(names, fmt.Sprintf("Area/%c%c", 'a'+i/26, 'a'+i%26))
	}
	book := zone.NewBook(names)
	var refused atomic.Int64
	var users sync.WaitGroup
	for _, name := range names {
		users.Go(func() {
			if _, err := find(book, name); err != nil {
				refused.Add(1)
			}
		})
	}
	if users.Wait(); refused.Load() > 0 {
		t.Errorf("%d zones were refused, though their source is well", refused.Load())
	}
}

// Browsers give Asia/Calcutta for Asia/Kolkata, and some builds of Postgres have only the present names.
func TestAZoneIsFoundByItsFormerName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := find(zone.NewBook(atlas{"Asia/Kolkata"}), "Asia/Calcutta"); err != nil {
			t.Errorf("a former name is refused: %v", err)
		}
	})
}
