package hub

import "time"

const (
	mostBusyHold = 50 * time.Millisecond
	// Between these rates of repeats a second, the hold grows to mostBusyHold. The patches of the lesser number take about
	// a tenth of a core to make and to write, which is too little to be worth anybody's delay.
	fewRepeats, manyRepeats = 4000, 6000
	// Repeats are counted for repeatWindow at a time, and averaged over about repeatSpan, so one flurry starts no hold.
	repeatWindow, repeatSpan = time.Second, 5 * time.Second
)

// busyHold decides how long the changes of a busy group wait for others to share their patch.
//
// A hold pays only where a few groups get one change after another, as the members of a large project do. Where as many
// changes are spread over all groups, it would delay a third of them and merge hardly any. So the hub counts repeats: news
// that comes so soon after the same group's last that a hold would have merged the two. That count does not depend on
// whether changes are being held.
type busyHold struct {
	hold time.Duration

	began   time.Duration // the present window
	repeats int           // in that window
	rate    float64       // of repeats a second, as a running mean
}

// note takes news of a group. News within a gap of the last shares a patch anyway, and is often of the same commit.
func (b *busyHold) note(t *patchTimer, now, gap time.Duration) {
	if passed := now - b.began; passed >= repeatWindow {
		b.rate += (float64(b.repeats) - b.rate*passed.Seconds()) / max(passed, repeatSpan).Seconds()
		b.began, b.repeats = now, 0
		b.hold = time.Duration(min(max((b.rate-fewRepeats)/(manyRepeats-fewRepeats), 0), 1) * float64(mostBusyHold))
	}
	if since := now - t.news; since >= gap {
		if t.news = now; since < mostBusyHold {
			b.repeats++
		}
	}
}

// BusyHold returns how long the changes of busy groups are held, and the rate of repeats a second from which that follows.
func (h *Hub) BusyHold() (hold time.Duration, repeats float64) {
	return h.busyHold.hold, h.busyHold.rate
}
