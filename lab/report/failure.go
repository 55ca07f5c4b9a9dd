package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

const (
	noticeTime = 10 * time.Second // how long after a fault a client may still be finding out about it
	lateMS     = 1000
)

// Recovery is the worst of the run's faults. It counts only the clients of the nodes that each has hit.
type Recovery struct {
	Seconds     float64 `json:"seconds"`      // from a fault until its last client was current
	ResentShare float64 `json:"resent_share"` // bytes to resume, as a share of those clients' first loads
	Clients     int     `json:"clients"`      // that lost their node
	ResumeBytes int64   `json:"resume_bytes"`

	P99Seconds      float64 `json:"p99_seconds"` // until 99% of those that lost their node were current
	ResentRowsShare float64 `json:"resent_share_without_handshakes"`

	// The bytes that those clients sent are shares of the same first loads, which count only what they received.
	UploadShare      float64 `json:"upload_share"`       // to resume: hellos with their queries, keys or content
	FirstUploadShare float64 `json:"first_upload_share"` // for their first loads: the hello and its queries
}

// Failure has the waits that began in a failure window.
type Failure struct {
	Windows        []Window `json:"windows"`
	CommitMS       Waits    `json:"commit_ms"`
	OthersCommitMS Waits    `json:"others_commit_ms"` // without what clients got when they resumed
	OpenMS         Waits    `json:"open_ms"`
	SettleMS       Waits    `json:"settle_ms"`
	FirstLoadMS    Waits    `json:"first_load_ms"`
	HotRowMS       Waits    `json:"hot_row_ms"`
	Misses         int64    `json:"misses"`
}

// Window is one fault, in seconds from the first measured one.
type Window struct {
	Name       string  `json:"name"`
	FromS      float64 `json:"from_s"`
	UndoneS    float64 `json:"undone_s"`
	RecoveredS float64 `json:"recovered_s"`
	Clients    int     `json:"clients"`
	StallS     float64 `json:"stall_s"` // the longest wait of a commit for a healthy client
}

// window lasts from the second before a fault, whose commits it can catch in flight, to the second after the recovery.
type window struct {
	part.Fault
	recovered measure.Time
	outages   []measure.Outage

	// The same, without the clients of nodes that the fault has not hit.
	ownRecovered measure.Time
	own          []measure.Outage
}

func (b *builder) failing(s measure.Second) bool {
	return slices.ContainsFunc(b.windows, func(w window) bool { return w.has(s) })
}

func (w window) has(s measure.Second) bool {
	return s >= w.From.Second()-1 && s <= max(w.To, w.recovered).Second()+1
}

func (b *builder) findWindows() {
	for _, fault := range b.Faults {
		current := max(fault.Current, b.endOfStall(fault))
		b.windows = append(b.windows, window{Fault: fault, recovered: current, ownRecovered: current})
	}
	slices.SortStableFunc(b.windows, func(a, b window) int { return cmp.Compare(a.From, b.From) })
	outages := slices.SortedFunc(slices.Values(b.Tally.Outages), func(a, b measure.Outage) int {
		return cmp.Compare(a.Lost, b.Lost)
	})
	for _, outage := range outages {
		if w := b.windowOf(outage); w != nil {
			w.outages, w.recovered = append(w.outages, outage), max(w.recovered, backAt(outage))
			if w.Hits(outage.Left) {
				w.own, w.ownRecovered = append(w.own, outage), max(w.ownRecovered, backAt(outage))
			}
		}
	}
}

// windowOf returns the latest window in which an outage began, or nil.
func (b *builder) windowOf(outage measure.Outage) *window {
	for i := len(b.windows) - 1; i >= 0; i-- {
		w := &b.windows[i]
		if outage.Lost >= w.From.Add(-2*b.ClockDoubt) && outage.Lost <= max(w.To.Add(noticeTime), w.recovered) {
			return w
		}
	}
	return nil
}

func backAt(o measure.Outage) measure.Time {
	return cmp.Or(o.Back, o.Lost.Add(missMS*time.Millisecond))
}

// endOfStall returns when clients that kept their sockets were last served late, in an unbroken run from the fault.
func (b *builder) endOfStall(fault part.Fault) measure.Time {
	end := fault.From
	for s := fault.From.Second() - 1; s <= max(fault.To, fault.Current, end).Second()+1; s++ {
		h := b.Tally.Sum(func(other measure.Second) bool { return other == s }, measure.Commit, measure.HotCommit)
		if h.Quantile(0.99) > lateMS {
			end = max(end, max(s.Start(), fault.From)+measure.Time(h.Max*1000))
		}
	}
	return end
}

func (b *builder) failure() {
	if len(b.windows) == 0 {
		return
	}
	waits := func(kinds ...measure.Wait) Waits { return summarize(b.Tally.Sum(b.failing, kinds...)) }
	failure := &Failure{
		CommitMS: waits(deliveries...), OthersCommitMS: waits(measure.Commit, measure.HotCommit),
		OpenMS: waits(measure.Open), SettleMS: waits(measure.Settle), FirstLoadMS: waits(measure.FirstLoad),
		HotRowMS: b.hotRow(b.failing),
	}
	for miss := range measure.Misses {
		failure.Misses += b.Tally.Total(b.failing, miss)
	}
	recovery := new(Recovery)
	var firstLoads, handshakes, uploads, firstUploads int64
	seconds := func(t measure.Time) float64 { return round(t.MS(b.Schedule.From.Start()) / 1000) }
	for _, w := range b.windows {
		stall := round(b.Tally.Sum(w.has, deliveries...).Max / 1000)
		failure.Windows = append(failure.Windows,
			Window{w.Name, seconds(w.From), seconds(w.To), seconds(w.recovered), len(w.outages), stall})
		recovery.Seconds = max(recovery.Seconds, round(w.ownRecovered.MS(w.From)/1000))
		var back measure.Histogram
		for _, outage := range w.own {
			back.Add(backAt(outage).MS(w.From), 1)
			recovery.Clients++
			if outage.Back != 0 {
				recovery.ResumeBytes += outage.ResumeBytes
				firstLoads, handshakes = firstLoads+outage.FirstLoadBytes, handshakes+outage.HandshakeBytes
				uploads, firstUploads = uploads+outage.ResumeUpBytes, firstUploads+outage.FirstUpBytes
			}
		}
		recovery.P99Seconds = max(recovery.P99Seconds, round(back.Quantile(0.99)/1000))
	}
	share := func(bytes int64) float64 { return round(float64(bytes) / float64(max(1, firstLoads))) }
	recovery.ResentShare, recovery.ResentRowsShare = share(recovery.ResumeBytes), share(recovery.ResumeBytes-handshakes)
	recovery.UploadShare, recovery.FirstUploadShare = share(uploads), share(firstUploads)
	b.report.Recovery, b.report.Failure = recovery, failure
	if b.report.CommitMS.Samples == 0 {
		b.warn("the failure windows cover all the measured seconds, so only \"failure\" has waits")
	}
}
