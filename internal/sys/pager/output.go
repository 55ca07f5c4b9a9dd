package pager

import (
	"os"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Output counts a file that is being written against the budget. If not all files fit, it also hands the disk one piece at
// a time, behind the readers, and keeps only the file's end in memory. One goroutine may use it.
type Output struct {
	pager *Pager // nil if there is nothing to do
	file  *os.File

	dropped, stored, end int64 // offsets, in this order
}

// Output starts one, which must be closed. The pager may be nil.
func (p *Pager) Output(file *os.File) Output {
	if p != nil {
		p.outputs.Add(1)
	}
	return Output{pager: p, file: file}
}

// Wrote says that some more bytes have been written.
func (o *Output) Wrote(bytes int) error {
	p, from := o.pager, o.end
	if p == nil {
		return nil
	}
	o.end += int64(bytes)
	p.size.Add(int64(bytes))
	if p.resident.Add(int64(bytes)); p.Fits() {
		return nil
	}
	defer p.keepBudget()
	if err := mapped.WriteBack(o.file, o.stored, from, true); err != nil {
		return err
	}
	o.stored = from
	share := p.budget.Load() / 4 / p.outputs.Load()
	if to := min(o.end-share, o.stored) / mapped.HugePage * mapped.HugePage; to > o.dropped {
		mapped.Uncache(o.file, o.dropped, to)
		p.resident.Add(o.dropped - to)
		o.dropped = to
	}
	p.disk.giveWay()
	return mapped.WriteBack(o.file, from, o.end, false)
}

// Kept returns the offset from which the file is still in memory.
func (o *Output) Kept() int64 { return o.dropped }

// Close stops counting the file, until it is mapped.
func (o *Output) Close() {
	if p := o.pager; p != nil {
		p.outputs.Add(-1)
		p.size.Add(-o.end)
		p.resident.Add(o.dropped - o.end)
		o.pager = nil
	}
}
