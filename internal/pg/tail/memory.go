package tail

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// DecodingMemory is logical_decoding_work_mem, in kilobytes. What a transaction has beyond it goes to Postgres's disk, synced or
// not, and is read back at its commit, while every later commit waits.
type DecodingMemory struct {
	Setting uint64 // for this role
	Stream  uint64 // for a Tail's stream
}

// ReadDecodingMemory gives a stream more than Postgres's default, unless the operator has chosen a value.
//
// Postgres does not say how much memory its machine has. Its shared buffers are mostly a quarter of that or less, so with a quarter
// of those each, the streams of two tailers take at most an eighth. Where the buffers are most of the memory, as on Aurora,
// effective_cache_size says that little is left beside them.
func ReadDecodingMemory(ctx context.Context, conn *pgx.Conn) (m DecodingMemory, _ error) {
	err := conn.QueryRow(ctx, `
		with s as (
			select name, pg_size_bytes(current_setting(name)) / 1024 as kb, source <> 'default' as chosen from pg_settings
			where name in ('logical_decoding_work_mem', 'shared_buffers', 'effective_cache_size'))
		select own.kb, case when own.chosen then own.kb else greatest(own.kb,
			least(2 << 20, buffers.kb / 4, case when cache.chosen then (cache.kb - buffers.kb) / 4 end)) end
		from s own, s buffers, s cache
		where (own.name, buffers.name, cache.name) = ('logical_decoding_work_mem', 'shared_buffers', 'effective_cache_size')`).
		Scan(&m.Setting, &m.Stream)
	return m, err
}
