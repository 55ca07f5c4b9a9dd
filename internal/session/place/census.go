package place

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	mostReported = 1024 // circles
	reportLasts  = 10 * time.Second
	// A circle that no report has is worth gathering if those of its kind have so many users besides the first, on average.
	leastOthers = 3
	// A glut is an excess of one circle that makes one in so many of a node's deliveries.
	glutIsOneIn = 128
)

// circle is a keyed hash of one, in which the low bits depend only on its kind.
type circle uint32

const kinds = 1 << 6

func (c circle) kind() int { return int(c % kinds) }

// census counts the connected users of each circle: exactly on this node, and by their reports on all. It counts users
// and not sockets, so that no user can make a circle look large.
type census struct {
	users   map[string]*user
	here    map[circle]int32
	reports map[string]report // by node, with this one's own
}

type user struct {
	circles []circle
	seats   int
}

// report is a count of users in 4 bytes, and then 4 for a circle and 2 for its count, for each of the largest.
type report struct {
	text []byte
	at   time.Time
}

const reportHead, reportEntry = 4, 6

func (r report) counts() iter.Seq2[circle, int32] {
	return func(yield func(circle, int32) bool) {
		for e := range slices.Chunk(r.text[reportHead:], reportEntry) {
			if !yield(circle(binary.BigEndian.Uint32(e)), int32(binary.BigEndian.Uint16(e[4:]))) {
				return
			}
		}
	}
}

func newCensus() census {
	return census{users: map[string]*user{}, here: map[circle]int32{}, reports: map[string]report{}}
}

// enter keeps the circles of a user's latest socket.
func (c *census) enter(name string, circles []circle) *user {
	u := c.users[name]
	if u == nil {
		u = new(user)
		c.users[name] = u
	}
	c.count(u.circles, -1)
	c.count(circles, 1)
	u.circles, u.seats = circles, u.seats+1
	return u
}

func (c *census) leave(name string) {
	u := c.users[name]
	if u.seats--; u.seats == 0 {
		c.count(u.circles, -1)
		delete(c.users, name)
	}
}

func (c *census) count(circles []circle, change int32) {
	for _, k := range circles {
		if c.here[k] += change; c.here[k] == 0 {
			delete(c.here, k)
		}
	}
}

func (c *census) report() []byte {
	type entry struct {
		circle
		users int32
	}
	var largest []entry
	for k, users := range c.here {
		if users > 1 {
			largest = append(largest, entry{k, users})
		}
	}
	slices.SortFunc(largest, func(a, b entry) int { return cmp.Or(int(b.users-a.users), cmp.Compare(a.circle, b.circle)) })
	text := binary.BigEndian.AppendUint32(nil, uint32(len(c.users)))
	for _, e := range largest[:min(len(largest), mostReported)] {
		text = binary.BigEndian.AppendUint32(text, uint32(e.circle))
		text = binary.BigEndian.AppendUint16(text, uint16(min(e.users, math.MaxUint16)))
	}
	return text
}

// sum adds up the recent reports.
func (c *census) sum(now time.Time, nodes int) sizes {
	maps.DeleteFunc(c.reports, func(_ string, r report) bool { return now.Sub(r.at) > reportLasts })
	s := sizes{of: map[circle]int32{}, nodes: nodes}
	for _, r := range c.reports {
		s.users += int(binary.BigEndian.Uint32(r.text))
		for k, n := range r.counts() {
			s.of[k] += n
		}
	}
	s.glutted = c.gluts(&s)
	// While a circle is spread over all nodes, each of its users meets here one in so many of the others.
	var users, met [kinds]int
	for k, n := range c.here {
		if s.fits(k, s.pieceSize()) {
			users[k.kind()] += int(n)
			met[k.kind()] += int(n) * int(n-1)
		}
	}
	for kind := range kinds {
		s.shared[kind] = met[kind] > 0 && met[kind]*nodes >= leastOthers*users[kind]
	}
	return s
}

// gluts returns where a circle that is too large to be gathered has far more than an equal share of its users. Those get the
// most patches, so without this bound nodes with as many clients would differ by a third in their frames.
func (c *census) gluts(s *sizes) map[share]bool {
	// A circle's users make commits in proportion to their number, and each commit goes to all of them.
	deliveries, nodes, glutted := 0, max(1, s.nodes), map[share]bool{}
	for _, users := range s.of {
		deliveries += int(users) * int(users)
	}
	for node, r := range c.reports {
		for k, n := range r.counts() {
			users := int(s.of[k])
			if excess := int(n) - users/nodes; !s.fits(k, s.pieceSize()) && excess*users*glutIsOneIn > deliveries/nodes {
				glutted[share{node, k}] = true
			}
		}
	}
	return glutted
}
