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
	part                uint32 // the next of a large commit
	noHeartbeat         bool   // as in batch, of the commits in body
}

// add emits a large commit's bytes at once, and of others whatever no longer fits. Call flush for the rest.
func (p *packer) add(t *row.Transaction) {
	waiting := len(p.body)
	p.body = appendTransaction(p.body, t)
	if !p.large() && (t.More || len(p.body) > maxBody) {
		p.emitWhole(waiting)
	}
	p.noHeartbeat = p.noHeartbeat || t.NoHeartbeat
	if !t.More {
		p.last, p.lastTime, p.line = t.Version, t.Time.UnixMicro(), t.Line
	}
	if !p.large() && !t.More && len(p.body) <= maxBody {
		return
	}
	for rest := p.body; len(rest) > 0; p.part++ {
		size := min(len(rest), maxBody)
		b := batch{last: p.after, part: p.part, more: t.More || size < len(rest)}
		if !b.more {
			b.last = p.last
		}
		p.seal(b, rest[:size])
		rest = rest[size:]
	}
	if p.body = p.body[:0]; !t.More {
		p.body, p.after, p.afterTime, p.part = nil, p.last, p.lastTime, 0
	}
}

// large reports whether a commit has begun to go out in parts, and has not ended.
func (p *packer) large() bool { return p.part > 0 }

func (p *packer) waiting() bool { return len(p.body) > 0 }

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
