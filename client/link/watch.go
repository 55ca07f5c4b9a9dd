package link

import (
	"net/url"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// watch is the present socket's side of a spare that watches its node.
//
// The spare's node raises an alarm when that one falls silent. So the present socket needs no frequent heartbeats, and rests until
// the client next sends something. An alarm only starts a race, which a node that is still there wins.
type watch struct {
	node   string        // as the welcome named it
	rest   time.Duration // the longest silence while the socket rests; otherwise 0
	tellAt time.Time     // when to tell the node that nobody watches it
	lost   bool          // a spare that was kept is gone, and the node has not been told
}

func (l *Link) send(now time.Time, m protocol.Message) {
	l.out.Send = m
	l.Sent(now)
}

// Racing reports whether a spare may take over unless the present socket speaks.
func (l *Link) Racing() bool { return l.spare.racing }

// spareQuery does not name the node in a hand-over, for which the next node need not wait to see how that one is.
func (l *Link) spareQuery() string {
	name := protocol.SpareQuery
	if l.spare.watches {
		name = protocol.WatchQuery
	}
	if l.watch.node == "" || !l.spare.watches && !l.spare.racing {
		return name
	}
	return name + "=" + url.QueryEscape(l.watch.node)
}

func (l *Link) invited(now time.Time) {
	if l.present.phase == Live && (l.spare.phase == Waiting || l.spare.watches) {
		l.dropSpare()
		l.spare.watches, l.watch.tellAt, l.watch.lost = true, time.Time{}, false
		l.dialSpare(now, "")
		l.idleDials++
	}
}

func (l *Link) heardWatcher(now time.Time, message protocol.Message) {
	switch m := message.(type) {
	case *protocol.Watching:
		l.spare.phase, l.spare.failures = Live, 0
		l.spare.patience = millis(m.BeatMS, l.beat, time.Hour) * 16 / 10
		l.tellWatcher(now, m.Node)
	case *protocol.Alarm:
		if l.spare.isKept() && !l.spare.racing {
			l.suspect(now)
		}
	case *protocol.Ready:
		if l.spare.racing {
			l.Leave(now, ErrSilent)
		}
	}
	if l.spare.isKept() && !l.spare.racing {
		l.spare.deadline = now.Add(l.spare.patience)
	}
}

// unwatch comes before a spare ceases to watch. One that was kept may have died with thousands of others, so the node is told
// only after a while, but soon enough for the client to notice a silence within the usual time.
func (l *Link) unwatch(now time.Time) {
	if l.spare.isKept() {
		l.watch.tellAt, l.watch.lost = now.Add(l.beat/2+l.upTo(l.beat*2/5)), true
	} else if l.spare.watches {
		l.watch.tellAt = now
	}
}

// takeRest takes a heartbeat's. A node that gives no long one counts on no spare, and so need not hear that it is lost.
func (l *Link) takeRest(now time.Time, rest time.Duration) {
	if l.watch.rest = rest; l.watch.lost && rest <= l.beat {
		l.watch.tellAt = time.Time{}
	} else if l.watch.lost && l.watch.tellAt.IsZero() {
		l.watch.tellAt = now
	}
}

func (l *Link) tellWatcher(now time.Time, by string) {
	l.watch.tellAt, l.watch.lost = time.Time{}, false
	l.send(now, &protocol.Watched{By: by})
}
