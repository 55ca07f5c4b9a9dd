package changelog

import "github.com/levada-sync/levada/internal/row"

// packer cuts one tenure's transactions into batches.
type packer struct {
	epoch   string
	tenure  uint64
	history uint64
	emit    func(batch)

	after, last         uint64 // body holds the commits between them
	afterTime, lastTime int64  // when those two were committed
	line                string // of the commit at last
	body                []byte
	large               bool   // body holds the unsent bytes of one large commit instead
	part                uint32 // the next of that commit
	noHeartbeat         bool   // as in batch, of the commits in body
}

// add emits whatever no longer fits. Call flush for the rest.
func (p *packer) add(t *row.Transaction) {
	waiting := len(p.body)
	p.body = appendTransaction(p.body, t)
	if !p.large && (t.More || len(p.body) > maxBody) {
		p.emitWhole(waiting)
		p.large = t.More || len(p.body) > maxBody
	}
	p.noHeartbeat = p.noHeartbeat || t.NoHeartbeat
	if !t.More {
		p.last, p.lastTime, p.line = t.Version, t.Time.UnixMicro(), t.Line
	}
	if !p.large {
		return
	}
	rest := p.body
	for ; len(rest) > maxBody; rest = rest[maxBody:] {
		p.seal(batch{last: p.after, part: p.part, more: true}, rest[:maxBody])
		p.part++
	}
	if !t.More {
		p.seal(batch{last: p.last, part: p.part}, rest)
		p.body, p.after, p.afterTime, p.large, p.part = nil, p.last, p.lastTime, false, 0
		return
	}
	p.body = append(p.body[:0], rest...)
}

func (p *packer) waiting() bool { return !p.large && len(p.body) > 0 }

// flush emits the whole commits that wait, and reports whether there were any.
func (p *packer) flush() bool {
	if !p.waiting() {
		return false
	}
	p.emitWhole(len(p.body))
	return true
}

func (p *packer) emitWhole(size int) {
	if size > 0 {
		p.seal(batch{last: p.last, noHeartbeat: p.noHeartbeat}, p.body[:size])
		p.noHeartbeat = false
		p.body, p.after, p.afterTime = append(p.body[:0], p.body[size:]...), p.last, p.lastTime
	}
}

func (p *packer) seal(b batch, body []byte) {
	b.epoch, b.tenure, b.history, b.line, b.after, b.afterTime = p.epoch, p.tenure, p.history, p.line, p.after, p.afterTime
	b.seal(body)
	p.emit(b)
}
