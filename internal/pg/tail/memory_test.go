package tail_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func TestAStreamGetsTheDecodingMemoryThatTheServerCanSpare(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{Settings: map[string]string{"shared_buffers": "512MB"}})
	for set, megabytes := range map[string]uint64{
		"select":                                 128,
		"set effective_cache_size = '16GB'":      128,
		"set effective_cache_size = '912MB'":     100,
		"set effective_cache_size = '512MB'":     64,
		"set logical_decoding_work_mem = '64MB'": 64,
		"set logical_decoding_work_mem = '4GB'":  4096,
	} {
		conn := pgtest.Connect(t, f.URL)
		_, err := conn.Exec(f.Ctx, set)
		f.Must(err)
		m, err := tail.ReadDecodingMemory(f.Ctx, conn)
		if f.Must(err); m.Stream != megabytes<<10 {
			t.Errorf("after %s, a stream gets %d kB", set, m.Stream)
		}
	}

	f.Exec("create table scrap (v text)", "insert into scrap select repeat('x', 1000) from generate_series(1, 85000)")
	f.CatchUp()
	f.AwaitSQL("total_txns > 0 and total_bytes > 80e6 from pg_stat_replication_slots")
	if spilled := harness.Ask[int](f, "select spill_bytes from pg_stat_replication_slots"); spilled > 0 {
		t.Errorf("Postgres has spilled %d bytes of a transaction that fits", spilled)
	}
}
