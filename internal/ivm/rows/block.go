package rows

import (
	"unsafe"

	"github.com/levada-sync/levada/internal/sys/invariants"
)

// Block is many Rows in one allocation. Most rows are needed by only one view, and stay until that ends. A Block of them
// costs the garbage collector one object instead of fifty, and a row in it can be named by a small offset.
//
// A Block stays in memory for as long as any of its rows is in use.
type Block []byte

// Offset returns where a row is in the block, and whether it is there at all.
func (b Block) Offset(r Row) (int, bool) {
	offset := uintptr(unsafe.Pointer(r.stored)) - uintptr(unsafe.Pointer(unsafe.SliceData(b)))
	return int(offset / rowAlignment), offset < uintptr(len(b))
}

// Row returns the row at an offset.
func (b Block) Row(offset int) Row {
	return (*stored)(unsafe.Pointer(&b[offset*int(rowAlignment)])).row()
}

// rowAlignment is the unit of a Block's offsets.
const rowAlignment = unsafe.Alignof(stored{})

// Packer collects the rows for a Block, in memory that it reuses. The zero Packer is ready for use.
//
// The rows that it makes are temporary: whoever keeps one must exchange it in Finish.
type Packer struct{ scratch Block }

// A Block holds at most largestBlock bytes, which bounds what one row can keep alive. A row over largestPacked is never
// put in one, since it would be costly to hold twice when a second view asks for it.
const largestBlock, largestPacked = 48 << 10, 512

func (p *Packer) fits(size int) bool {
	return p != nil && size <= largestPacked && len(p.scratch)+size <= largestBlock
}

func (p *Packer) take(size int) []byte {
	if p.scratch == nil {
		p.scratch = make(Block, 0, largestBlock)
	}
	const alignment = int(rowAlignment)
	start := len(p.scratch)
	p.scratch = p.scratch[:start+(size+alignment-1)/alignment*alignment]
	return p.scratch[start : start+size]
}

// Finish returns the rows so far as a Block. It calls exchange, which must pass every pointer to a row that is to be kept
// to move. After that, the temporary rows are gone.
func (p *Packer) Finish(exchange func(move func(*Row))) Block {
	if len(p.scratch) == 0 {
		return nil
	}
	block := append(Block(nil), p.scratch...)
	exchange(func(r *Row) {
		if offset, ok := p.scratch.Offset(*r); ok {
			*r = block.Row(offset)
		}
	})
	for i := 0; invariants.Enabled && i < len(p.scratch); i++ {
		p.scratch[i] = 0xee // so that a pointer which was not exchanged fails the next check
	}
	p.scratch = p.scratch[:0]
	return block
}
