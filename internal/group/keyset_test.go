package group

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/resume"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// collidingID returns the ith of many ids whose keys have one hash: a CRC is cancelled by appending it.
func collidingID(i int) int {
	key := binary.BigEndian.AppendUint32([]byte{9}, 1<<24|uint32(i))
	key = binary.LittleEndian.AppendUint32(key, crc32.Checksum(key, crc32.MakeTable(crc32.Castagnoli)))
	return int(binary.BigEndian.Uint64(key[1:]))
}

// Comparing each row with every key of the same hash would keep the hub from all its other clients for minutes.
func TestAResumeIsQuickThoughAClientMadeItsKeysCollide(t *testing.T) {
	const rows, junk = 20_000, 500_000
	n := newNode(t, func(c *Config) { c.Budget.View.Rows, c.Budget.View.OpenReads = 2*rows, 2*rows })
	n.insert("notice", rows, func(i int) []int { return []int{collidingID(i), 0} })
	d := n.connect(0)
	d.open(`{"from": "notice"}`, 0)
	n.wait(0)

	var keys protocol.Items
	sums := map[uint32]bool{}
	for i := range rows + junk {
		key := n.op(row.Delete, "notice", collidingID(i))
		keys, sums[protocol.Hash(key.Table, key.Key)] = keys.Append(key.Table, key.Key), true
	}
	n.commit(n.op(row.Update, "notice", collidingID(7), 1))
	d.position.Version, d.position.Step = n.version-1, d.position.Step-1
	n.Leave(d.group)
	began := time.Now()
	d.join(resume.ByKeys(append(keys, keys...), d.position.Version))
	n.wait(0)
	n.expect("hashes, puts, deletes and rows", []int{len(sums), d.last.PutCount, d.last.DeleteCount, len(d.rows)},
		[]int{1, 1, junk, rows})
	if took := time.Since(began); took > time.Minute {
		t.Errorf("it took %v", took)
	}
}
