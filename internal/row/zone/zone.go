// Package zone owns the rules of time zones: which offset from UTC a zone has at each moment.
//
// Postgres, a node's machine and a device each have data of their own for that, of any age. Only Postgres's counts. A node asks it
// for a zone's rules (Book), and sends them to a device with the rows of each query that names the zone (Rules.Row).
//
// Rules never change, and any goroutine may use anything here.
package zone

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// Change says that a zone has an offset from a moment on. Both are in seconds, and moments count from 2000, as in Postgres.
type Change struct{ At, Offset int64 }

// Epoch is the Unix time from which moments count.
const Epoch = 946_684_800

// Rules list the changes from Start to End. No zone changed before. Each later year goes as a year does that has the same
// calendar, among the last 28.
var (
	Start = newYear(1800)
	End   = newYear(endYear)
)

const endYear = 2129

func newYear(year int) int64 { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).Unix() - Epoch }

// Rules is one zone as some source has it.
type Rules struct {
	Name   string // in lower case
	Number int    // by which Numbered finds it in this process
	Hash   string // of Row

	changes []Change
	row     row.Row
}

// Finder is a source of rules.
type Finder interface {
	// Find takes a name that has passed CheckName.
	Find(name string) (*Rules, error)
}

// ErrUnknown is wrapped by the error for a name that is no zone's.
var ErrUnknown = errors.New(`is not the name of a time zone, such as "Europe/Paris" or "UTC"`)

// Postgres takes "CET" for a fixed offset, and "UTC+3" for one to the west. Neither is what people mean.
var names = regexp.MustCompile(`^(?i:UTC|GMT|Etc/GMT[+-]?\d\d?|[a-z]{1,16}(/[a-z_-]{1,32}){1,2})$`)

// CheckName refuses what cannot be the name of a zone.
func CheckName(name string) error {
	if !names.MatchString(name) || strings.ContainsFunc(name, func(r rune) bool { return r > 'z' }) {
		return unknown(name)
	}
	return nil
}

func unknown(name string) error { return fmt.Errorf("%.60q %w", name, ErrUnknown) }

var interned struct {
	sync.RWMutex
	all    []*Rules
	byHash map[string]*Rules
}

// New returns the rules with some changes, of which the first only gives the offset before all others. Equal rules are one pointer.
func New(name string, changes []Change) *Rules {
	z := &Rules{Name: strings.ToLower(name), changes: changes}
	var list row.Row
	for _, c := range changes {
		list = list.Append(row.AppendInt(nil, c.At)).Append(row.AppendInt(nil, c.Offset))
	}
	z.row = row.Row{}.Append(Of(name)).Append(row.Cell{}).Append(row.Cell{0}).Append(row.Cell{0}).Append(row.Cell(list))
	z.Hash = fmt.Sprintf("%.16x", sha256.Sum256(z.row))

	interned.Lock()
	defer interned.Unlock()
	if known := interned.byHash[z.Hash]; known != nil {
		return known
	} else if interned.byHash == nil {
		interned.byHash = map[string]*Rules{}
	}
	z.Number, interned.all, interned.byHash[z.Hash] = len(interned.all), append(interned.all, z), z
	return z
}

// Numbered returns the rules that have a Number.
func Numbered(number int) *Rules {
	interned.RLock()
	defer interned.RUnlock()
	return interned.all[number]
}

// Prefix starts the cell row.AggregateOf of each zone's row.
const Prefix = "time zone "

// Of returns that cell.
func Of(name string) row.Cell { return row.Cell(Prefix + strings.ToLower(name)) }

// Row returns the rules as a row of row.Aggregates. protocol/README.md describes it, under "Time zones".
func (z *Rules) Row() row.Row { return z.row }

// Read undoes Row. It returns nil for a row that is malformed.
func Read(r row.Row) *Rules {
	list := row.Row(r.Cell(row.AggregateValue))
	if n, ok := list.Count(); !ok || n == 0 || n%2 != 0 || list.Has(nil) {
		return nil
	}
	var changes []Change
	for pair := range slices.Chunk(slices.Collect(list.All()), 2) {
		changes = append(changes, Change{pair[0].Int(), pair[1].Int()})
	}
	return New(strings.TrimPrefix(string(r.Cell(row.AggregateOf)), Prefix), changes)
}

// Offset returns how many seconds the zone's clocks are ahead of UTC at a moment.
func (z *Rules) Offset(at int64) int64 {
	if at >= End {
		const week = 7 * 24 * 60 * 60
		year, twin := time.Unix(Epoch+at, 0).UTC().Year(), endYear-1
		for (newYear(year)-newYear(twin))%week != 0 || (newYear(year+1)-newYear(twin+1))%week != 0 {
			twin--
		}
		at -= newYear(year) - newYear(twin)
	}
	return z.changes[z.changeAt(at)].Offset
}

// changeAt returns the place of the change that holds at a moment before End.
func (z *Rules) changeAt(at int64) int {
	after, _ := slices.BinarySearchFunc(z.changes, at, func(c Change, at int64) int {
		if c.At <= at {
			return -1
		}
		return 1
	})
	return max(after, 1) - 1
}

// Offsets returns bounds for the zone's offsets from one moment to another.
func (z *Rules) Offsets(from, to int64) (least, most int64) {
	if to >= End {
		from = min(from, newYear(endYear-40))
	}
	changes := z.changes[z.changeAt(from) : z.changeAt(to)+1]
	least, most = changes[0].Offset, changes[0].Offset
	for _, c := range changes {
		least, most = min(least, c.Offset), max(most, c.Offset)
	}
	return least, most
}

// UTC has no changes.
var UTC = New("UTC", []Change{{At: Start}})

// Local finds rules in this machine's own data. It is for estimates, and where there is no Postgres.
type Local struct{}

var local sync.Map // of *Rules, by name

// Find implements Finder.
func (Local) Find(name string) (*Rules, error) {
	if known, ok := local.Load(name); ok {
		return known.(*Rules), nil
	}
	location, err := time.LoadLocation(name)
	if err != nil {
		return nil, unknown(name)
	}
	var changes []Change
	for at := time.Unix(Epoch+Start, 0).In(location); !at.IsZero() && at.Unix() < Epoch+End; {
		if _, offset := at.Zone(); changes == nil || changes[len(changes)-1].Offset != int64(offset) {
			changes = append(changes, Change{at.Unix() - Epoch, int64(offset)})
		}
		_, next := at.ZoneBounds()
		if !next.IsZero() && !next.After(at) { // as on the last day of a leap year, beyond the changes that the data lists
			next = at.Add(time.Hour)
		}
		at = next
	}
	rules := New(name, changes)
	local.Store(name, rules)
	return rules, nil
}
