package gateway

import (
	"strconv"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/session/record"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/protocol"
)

// standing is the node as an arriving client was welcomed to it.
type standing struct {
	State
	history follow.History
	rewound bool // the client's version is one that Postgres has lost
	// rewinds counts how often that has been so in this epoch. Each time the epoch ends for that client, which is given a
	// new name for it. It cannot end for all on a client's word, and Postgres cannot tell such a restore from a restart.
	rewinds uint64
}

// cutRewinds takes the count off a client's name for an epoch.
func cutRewinds(name string) (epoch string, rewinds uint64) {
	epoch, count, _ := strings.Cut(name, "+")
	rewinds, _ = strconv.ParseUint(count, 10, 32)
	return epoch, rewinds
}

// epochName returns what a welcome and a position call the epoch.
func (s *standing) epochName() string {
	if s.rewinds == 0 {
		return s.Epoch.ID
	}
	return s.Epoch.ID + "+" + strconv.FormatUint(s.rewinds, 10)
}

// historyName returns what a welcome and a position call the history.
func (s *standing) historyName() string { return strconv.FormatUint(s.history.ID, 36) }

// knowsChangesSince reports whether the copy can tell which rows have changed since a position. The position must be in
// the copy's own line of commits, and not older than the copy.
func (s *standing) knowsChangesSince(at protocol.Position) bool {
	return at.Epoch == s.epochName() && at.History == s.historyName() && at.Version >= s.history.Loaded
}

// resumption is what was learned of an arriving client's replica.
type resumption struct {
	replica resume.Replica // nil if the replica is to be reset
	churn   int            // how many keys have entered or left it since its record
	fence   record.Fence   // of the record, if one was read
	early   []message      // that crossed need_content on the way
}

type message struct {
	text  []byte
	heard time.Time
}

// resume finds out what the client has. Its keys come from its record if its version can be trusted. Otherwise it is
// resumed by content, which it gives in its hello or when asked.
func (c *arrival) resume(hello *protocol.Hello, node *standing, fetched *record.Fetched, stepAside func()) (r resumption, err error) {
	content, counters := hello.Content, &c.server.counters
	switch {
	case len(content) > 0:
		counters.fromHello.Add(1)
	case hello.Held == nil:
		counters.resets.Add(1)
		return r, nil
	case fetched != nil && c.readRecord(hello, fetched, node.Epoch.ID, &r):
		counters.fromRecord.Add(1)
		return r, nil
	default:
		counters.fromAsking.Add(1)
		stepAside() // nobody is to wait for a client
		if content, r.early, err = c.askForContent(); err != nil {
			return r, err
		}
	}
	replica, ok := resume.ByContent(content)
	if !ok {
		return r, protocol.Errorf(protocol.BadResume, "the content of the replica is malformed")
	}
	if r.replica = replica; replica.NeedsVerifying() {
		c.verification = newVerification(c.socket, replica, c.server.cfg.patience.message)
	}
	return r, nil
}

// fetchRecord gets the group's record from its database, so that no turn is spent on that wait. It returns nil if a
// record would be of no use.
func (c *arrival) fetchRecord(hello *protocol.Hello, node *standing) *record.Fetched {
	records := c.records()
	if records == nil || hello.Client == "" || hello.Held == nil || len(hello.Content) > 0 || !node.knowsChangesSince(hello.Position) {
		return nil
	}
	return records.Fetch(c.socket.ctx, c.client, smallMessageBytes)
}

// readRecord reports whether the group's record, amended by the hello, gives the keys that the hello has the digest of.
func (c *arrival) readRecord(hello *protocol.Hello, fetched *record.Fetched, epoch string, r *resumption) bool {
	held := hello.Held
	stored, fence := fetched.Record(c.socket.ctx)
	if r.fence = fence; stored == nil || stored.Position.Epoch != epoch {
		return false
	}
	keys := resume.Amend(stored.Keys, held.Gained, held.Lost)
	gained, wellFormed := held.Gained.Count()
	if !wellFormed || keys.Digest() != held.Digest {
		return false
	}
	lost, _ := held.Lost.Count()
	if r.churn = gained + lost; held.Rows == nil {
		r.replica = keys.At(hello.Position.Version)
		return true
	}
	verifiable := keys.AtWithDigest(hello.Position.Version, *held.Rows)
	r.replica, c.verification = verifiable, newVerification(c.socket, verifiable, c.server.cfg.patience.message)
	return true
}

// askForContent also returns the messages that came before the answer.
func (c *arrival) askForContent() (_ protocol.Content, early []message, _ error) {
	c.socket.Send(&protocol.NeedContent{})
	c.reader.input.deadline = time.Now().Add(c.server.cfg.patience.message)
	for len(early) < maxEarlyMessages {
		text, err := c.reader.nextText(protocol.MaxHelloBytes)
		if err != nil {
			return nil, nil, err
		}
		var m struct {
			Type string
			protocol.Have
		}
		switch err := c.server.decoder.hello(&c.reader.input, text, &m); {
		case err == errGone:
			return nil, nil, err
		case err != nil:
			return nil, nil, protocol.Errorf(protocol.BadMessage, "%.200s", err)
		case m.Type == "have" && len(c.reader.upload.partial) > 0: // which would stay in memory with no deadline
			return nil, nil, protocol.Errorf(protocol.BadMessage, "have may not pass a message that is in parts")
		case m.Type == "have":
			return m.Content, early, nil
		case m.Type == "ask":
			c.reader.confirm()
			continue
		case checkLength(m.Type, text) != nil:
			return nil, nil, checkLength(m.Type, text)
		case m.Type == "token" && c.reader.meter.payToRead(sched.TokenPrice):
			c.overhear(text)
		}
		early = append(early, message{text, c.reader.input.heardAt()})
	}
	return nil, nil, protocol.Errorf(protocol.BadResume, "the client did not answer need_content")
}
