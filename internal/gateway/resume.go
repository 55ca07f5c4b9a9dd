package gateway

import (
	"time"

	"github.com/levada-sync/levada/internal/record"
	"github.com/levada-sync/levada/protocol"
)

// resumption is what was learned of an arriving client's replica.
type resumption struct {
	resumes bool
	held    protocol.Items
	amended *protocol.Held // if held came from the record, by these lists
	fence   record.Fence   // of the record, if one was read
	early   []message      // that crossed need_keys on the way
}

type message struct {
	text  []byte
	heard time.Time
}

// resume finds out which keys the client holds: from its hello, from its record, or else by asking. They are only what
// the client claims. A lie can cost that client rows, but brings it none.
func (c *session) resume(hello *protocol.Hello, epoch string, stepAside func()) (resumption, error) {
	held, counters := hello.Held, &c.server.counters
	if held == nil || hello.Position.Epoch != epoch {
		counters.resets.Add(1)
		return resumption{}, nil
	}
	r := resumption{resumes: true, held: held.Gained}
	if held.All {
		counters.fromHello.Add(1)
		return r, checkKeys(r.held, held.Digest)
	}
	if records := c.server.cfg.Records; records != nil && hello.Client != "" {
		stored, fence := records.Get(c.socket.ctx, c.client)
		r.fence = fence
		if stored != nil && stored.Position.Epoch == epoch {
			if r.held = record.Amend(stored.Keys, held); checkKeys(r.held, held.Digest) == nil {
				counters.fromRecord.Add(1)
				r.amended = held
				return r, nil
			}
		}
	}
	counters.fromKeys.Add(1)
	stepAside() // nobody is to wait for a client
	if err := c.askForKeys(&r); err != nil {
		return r, err
	}
	return r, checkKeys(r.held, held.Digest)
}

// churn returns how many keys the client would have to send, were it to resume again at once.
func (r *resumption) churn() int {
	if r.amended == nil {
		all, _ := r.held.Count()
		return all
	}
	gained, _ := r.amended.Gained.Count()
	lost, _ := r.amended.Lost.Count()
	return gained + lost
}

func checkKeys(keys protocol.Items, digest uint32) error {
	if _, ok := keys.Count(); !ok {
		return protocol.Errorf(protocol.BadResume, "a key list is malformed")
	}
	for table, key := range keys.All() {
		digest -= protocol.Hash(table, key)
	}
	if digest != 0 {
		return protocol.Errorf(protocol.BadResume, "the keys do not add up to their digest")
	}
	return nil
}

func (c *session) askForKeys(r *resumption) error {
	c.socket.Send(&protocol.NeedKeys{})
	c.input.deadline = time.Now().Add(c.server.cfg.patience.message)
	for len(r.early) < maxEarlyMessages {
		text, err := c.nextText(protocol.MaxHelloBytes)
		if err != nil {
			return err
		}
		var m struct {
			Type string
			protocol.Keys
		}
		switch err := c.decode(text, &m); {
		case err == errGone:
			return err
		case err != nil:
			return protocol.Errorf(protocol.BadMessage, "%.200s", err)
		case m.Type == "keys":
			r.held = m.Keys.Keys
			return nil
		case len(text) > protocol.MaxMessageBytes:
			return protocol.Errorf(protocol.TooLarge, "this message may be %d bytes long", protocol.MaxMessageBytes)
		}
		r.early = append(r.early, message{text, c.input.heardAt()})
	}
	return protocol.Errorf(protocol.BadResume, "the client did not answer need_keys")
}
