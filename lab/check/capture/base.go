package capture

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

const tablesAtOnce = 8

// asReplica keeps triggers and foreign keys from repeating what the history already has.
const asReplica = "SET session_replication_role = replica; SET synchronous_commit = off"

func basePath(dir string, t *pgdata.Table) string {
	return filepath.Join(dir, fmt.Sprintf("base-%d.zst", t.Index))
}

// baseColumns lists the key first, so that a line's key is a prefix of it.
func baseColumns(t *pgdata.Table) (key, all string) {
	var names []string
	for _, position := range t.Key {
		names = append(names, t.Columns[position].SQL())
	}
	key = strings.Join(names, ", ")
	for position, c := range t.Columns {
		if !c.Generated && !slices.Contains(t.Key, position) {
			names = append(names, c.SQL())
		}
	}
	return key, strings.Join(names, ", ")
}

func eachAppTable(ctx context.Context, tables pgdata.Catalog, do func(context.Context, *pgdata.Table) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tablesAtOnce)
	for _, t := range tables {
		if !t.Own {
			group.Go(func() error {
				if err := do(ctx, t); err != nil {
					return fmt.Errorf("table %s: %w", t.Name, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// dumpBase writes out every table as the slot's snapshot has it, and returns how many rows each has.
func dumpBase(ctx context.Context, config Config, tables pgdata.Catalog, snapshot string) ([]int64, error) {
	counts := make([]int64, len(tables))
	return counts, eachAppTable(ctx, tables, func(ctx context.Context, t *pgdata.Table) error {
		conn, err := pgdata.Connect(ctx, config.Upstream,
			"BEGIN ISOLATION LEVEL REPEATABLE READ", "SET TRANSACTION SNAPSHOT "+pgdata.Quote(snapshot))
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		file, err := os.Create(basePath(config.Dir, t))
		if err != nil {
			return err
		}
		packer, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
		if err != nil {
			return errors.Join(err, file.Close())
		}
		_, columns := baseColumns(t)
		tag, err := conn.PgConn().CopyTo(ctx, packer, fmt.Sprintf("COPY (SELECT %s FROM %s) TO STDOUT", columns, t.SQL))
		counts[t.Index] = tag.RowsAffected()
		return errors.Join(err, packer.Close(), file.Close())
	})
}

var copyEscapes = strings.NewReplacer(`\`, `\\`, "\b", `\b`, "\f", `\f`, "\n", `\n`, "\r", `\r`, "\t", `\t`, "\v", `\v`)

// Rewind puts the app's tables back as they were when a capture with KeepBase started, so that a run's own database can
// serve as Config.Replay and no second copy is needed. It rewrites only the rows that the capture saw touched, so
// nothing may have written to those tables since Finish. Stop the nodes first.
func Rewind(ctx context.Context, url, dir string) error {
	m, err := ReadManifest(dir)
	if err != nil {
		return err
	}
	if m.BaseRows == nil {
		return errors.New("this capture cannot rewind a database: it was started without KeepBase")
	}
	touched, truncated := make([]map[string]bool, len(m.Catalog)), make([]bool, len(m.Catalog))
	for i := range touched {
		// After a gap, nobody knows what else was touched.
		touched[i], truncated[i] = map[string]bool{}, m.Gap != ""
	}
	err = ReadTransactions(dir, func(tx *Transaction) error {
		for _, c := range tx.Changes {
			truncated[c.Table] = truncated[c.Table] || c.Op == OpTruncate
			for _, key := range c.Keys(m.Catalog[c.Table]) {
				for i := range key {
					key[i] = copyEscapes.Replace(key[i])
				}
				touched[c.Table][strings.Join(key, "\t")] = true
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return eachAppTable(ctx, m.Catalog, func(ctx context.Context, t *pgdata.Table) error {
		conn, err := pgdata.Connect(ctx, url, asReplica)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		r := rewind{conn, t, touched[t.Index], truncated[t.Index]}
		return r.run(ctx, basePath(dir, t), m.BaseRows[t.Index])
	})
}

// rewind restores one table.
type rewind struct {
	conn    *pgx.Conn
	table   *pgdata.Table
	touched map[string]bool // keys, as COPY spells them
	whole   bool
}

func (r rewind) run(ctx context.Context, path string, wantRows int64) error {
	if len(r.touched) > 0 || r.whole {
		if err := r.remove(ctx); err != nil {
			return err
		}
		in, out := io.Pipe()
		go func() { out.CloseWithError(r.filter(path, out)) }()
		_, columns := baseColumns(r.table)
		_, err := r.conn.PgConn().CopyFrom(ctx, in, fmt.Sprintf("COPY %s (%s) FROM STDIN", r.table.SQL, columns))
		if err := errors.Join(err, in.Close()); err != nil {
			return err
		}
	}
	var rows int64
	if err := r.conn.QueryRow(ctx, "SELECT count(*) FROM "+r.table.SQL).Scan(&rows); err != nil {
		return err
	}
	if rows != wantRows {
		return fmt.Errorf("%d rows after rewinding, not %d: stop all writers before Finish", rows, wantRows)
	}
	return nil
}

func (r rewind) remove(ctx context.Context) error {
	if r.whole {
		_, err := r.conn.Exec(ctx, "DELETE FROM "+r.table.SQL)
		return err
	}
	key, _ := baseColumns(r.table)
	_, err := r.conn.Exec(ctx,
		fmt.Sprintf("CREATE TEMP TABLE lab_touched AS SELECT %s FROM %s LIMIT 0", key, r.table.SQL))
	if err != nil {
		return err
	}
	lines := strings.Join(slices.Collect(maps.Keys(r.touched)), "\n") + "\n"
	if _, err := r.conn.PgConn().CopyFrom(ctx, strings.NewReader(lines), "COPY lab_touched FROM STDIN"); err != nil {
		return err
	}
	_, err = r.conn.Exec(ctx,
		fmt.Sprintf("ANALYZE lab_touched; DELETE FROM %s WHERE (%s) IN (TABLE lab_touched)", r.table.SQL, key))
	return err
}

// filter writes the lines of the base that are to be restored.
func (r rewind) filter(path string, out io.Writer) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	unpacker, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer unpacker.Close()
	lines, kept := bufio.NewScanner(unpacker), bufio.NewWriterSize(out, 1<<16)
	lines.Buffer(make([]byte, 1<<20), 1<<31-1)
	for lines.Scan() {
		line, end := lines.Bytes(), 0
		for tabs := 0; end < len(line); end++ {
			if line[end] == '\t' {
				tabs++
				if tabs == len(r.table.Key) {
					break
				}
			}
		}
		if r.whole || r.touched[string(line[:end])] {
			kept.Write(line)
			kept.WriteByte('\n')
		}
	}
	return errors.Join(lines.Err(), kept.Flush())
}
