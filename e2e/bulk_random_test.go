package e2e

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

var (
	bulkSeed   = flag.Uint64("bulk-seed", 1, "the seed of TestRandomBulkJobs")
	bulkRounds = flag.Int("bulk-rounds", 6, "its rounds, in each of which three large transactions are open")

	bulkSettings = map[string]string{"max_prepared_transactions": "8", "deadlock_timeout": "100ms", "fsync": "off"}
)

// Large transactions with savepoints run beside each other, small commits, migrations, the upkeep of partitions and faults.
// The seed fixes what each session tries, though not how the sessions interleave.
func TestRandomBulkJobsShowOnlyCommittedVersions(t *testing.T) {
	t.Parallel()
	for i, polling := range []bool{false, true} {
		t.Run(fmt.Sprint("polling=", polling), func(t *testing.T) {
			t.Parallel()
			options := devcluster.Options{LogServers: 1, Tailers: 2, Nodes: 2}
			options.Postgres.Settings = bulkSettings
			w := start(t, ledgers.withIdleTables().with("poll_for_migrations", fmt.Sprint(polling)), options)
			w.runBulkJobs(rand.New(rand.NewPCG(*bulkSeed, uint64(i))), w.hitOneProcess)
		})
	}
}

// The log and the nodes have a large commit's first rows while Postgres is still sending the others.
func TestRandomBulkJobsWhoseStreamBreaksInsideACommit(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{LogServers: 1, Tailers: 2, Nodes: 2}
	options.Postgres.Settings = bulkSettings
	w := start(t, ledgers, options)
	w.runBulkJobs(rand.New(rand.NewPCG(*bulkSeed, 3)), func(r *rand.Rand) {
		victim := w.Holder()
		(&job{w: w, sessions: w.db}).transact(slices.Concat(
			[]string{"LOCK plain, parted, head IN EXCLUSIVE MODE", "UPDATE plain SET v = v + 1"},
			slices.Repeat([]string{"UPDATE parted SET v = v + 1"}, 8))...)
		w.exec(fmt.Sprint("SELECT pg_sleep(", r.Float64()/3, ")"))
		switch kind := r.IntN(3); {
		case kind == 0 || victim == nil:
			w.exec("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots")
		case kind == 1:
			victim.Pause()
			w.exec(fmt.Sprint("SELECT pg_sleep(", 4*r.Float64(), ")"))
			victim.Resume()
		default:
			victim.Kill()
			w.restart(victim)
		}
	})
}

func TestRandomBulkJobsAcrossAFailover(t *testing.T) {
	t.Parallel()
	options := localpg.Options{Settings: bulkSettings}
	primary := pgtest.Server(t, options)
	pgtest.Exec(t, primary.URL("postgres"), ledgers.ddl)
	standby := pgtest.Standby(t, primary, "standby", options)
	pgtest.Exec(t, primary.URL("postgres"), "ALTER SYSTEM SET synchronous_standby_names = 'standby'", "SELECT pg_reload_conf()")
	w := start(t, app{config: ledgers.config}, devcluster.Options{Upstream: eitherOf(standby, primary), LogServers: 1, Nodes: 2})
	epoch := w.value(theEpoch)
	failOver := sync.OnceFunc(func() {
		primary.Kill()
		w.must(standby.Promote(w.ctx()))
		w.db.Reset()
		for !w.Failed() { // a prepared transaction keeps its locks, and has lost its session
			name := w.value("SELECT min(gid) FROM pg_prepared_xacts")
			if name == "" {
				break
			}
			w.exec("COMMIT PREPARED '" + name + "'")
		}
	})
	w.runBulkJobs(rand.New(rand.NewPCG(*bulkSeed, 2)), func(*rand.Rand) { failOver() })
	if w.value(theEpoch) != epoch {
		t.Error("the epoch has ended")
	}
}

// runBulkJobs makes a fault in each round but the first two. Any large transaction of a round may roll back, deadlock or meet
// a migration, so one that does none of those comes first.
func (w *world) runBulkJobs(r *rand.Rand, fault func(*rand.Rand)) {
	auditors := []*auditor{
		w.audit(1, client.Options{Addrs: w.Addrs()[:1]}), w.audit(2, client.Options{Addrs: w.Addrs()[1:]}), w.audit(3, client.Options{}),
	}
	visit := w.absentDevice()
	visit()
	writer := w.connect(4, client.Options{})
	config := w.db.Config()
	config.MaxConns = 8
	sessions, err := pgxpool.NewWithConfig(w.Context(), config)
	w.must(err)
	defer sessions.Close()
	(&job{w: w, sessions: sessions}).transact(slices.Repeat([]string{"UPDATE plain SET v = v + 1"}, 4)...)
	// No key has changed yet. Once many have, the device rightly sends its rows' hashes in place of those keys.
	if visit(); w.stat("resumed_by_record") == 0 {
		w.Error("the resume was not by a record")
	}
	(&job{w: w, sessions: sessions}).transact("DELETE FROM plain WHERE id = (SELECT min(id) FROM plain)")
	if visit(); w.stat("resumed_by_record") < 2 {
		w.Error("the resume after a delete was not by a record")
	}
	for round := range *bulkRounds {
		var all sync.WaitGroup
		begin := func(work func(*job)) {
			j := &job{Rand: rand.New(rand.NewPCG(r.Uint64(), 0)), w: w, sessions: sessions}
			all.Go(func() { work(j) })
		}
		for range 3 {
			begin((*job).large)
		}
		begin(func(j *job) {
			for range 8 {
				j.transact(j.change(3))
			}
		})
		begin(func(j *job) { j.write(writer) })
		if round > 0 {
			begin(func(j *job) { j.transact(j.pause(), j.migration()) })
		}
		if round > 1 {
			w.exec(fmt.Sprint("SELECT pg_sleep(", r.Float64(), ")"))
			fault(r)
		}
		all.Wait()
		for _, a := range auditors {
			a.awaitWhole()
		}
		visit()
		if round == 1 && w.stat("resumed_by_asking") > 0 {
			w.Error("a device relied on its record, and the node did not use it")
		}
	}
	w.Logf("%s commits; one client's answers were judged %d times",
		w.value("SELECT n FROM head"), auditors[2].judged.Load())
}

// absentDevice returns a function that has a device come back, agree with SQL, and leave. The device has a record, so it
// resumes by the versions of its rows.
func (w *world) absentDevice() (visit func()) {
	var recorded, away atomic.Bool
	var sockets sync.Map // its spares too
	options := client.Options{Dial: func(_ context.Context, network, address string) (net.Conn, error) {
		if away.Load() {
			return nil, net.ErrClosed
		}
		conn, err := net.Dial(network, address)
		if err == nil {
			sockets.Store(conn, true)
		}
		return conn, err
	}}
	options.Observer.Received = func(frame []byte, binary bool) {
		recorded.CompareAndSwap(false, !binary && bytes.Contains(frame, []byte(`"stored"`)))
	}
	u := w.connect(5, options)
	q := u.open(`{"from": "plain", "where": ["id", "<", 10500], "select": ["id", "v"]}`, nil)
	return func() {
		away.Store(false)
		u.Resume()
		w.must(u.CatchUp(w.ctx()))
		u.agree(q, "SELECT id, v FROM plain WHERE id < 10500 ORDER BY id")
		w.until("the device has a record", recorded.Load)
		away.Store(true)
		for conn := range sockets.Range {
			conn.(net.Conn).Close()
		}
	}
}

func (w *world) hitOneProcess(r *rand.Rand) {
	node := w.Nodes[r.IntN(len(w.Nodes))]
	victim := []*devcluster.Process{node, node, w.Holder(), w.Holder(), w.Logs[0]}[r.IntN(5)]
	switch kind := r.IntN(4); {
	case victim == nil:
		return
	case kind == 0:
		w.Log("pause of", victim.Name)
		victim.Pause()
		w.exec(fmt.Sprint("SELECT pg_sleep(", 3*r.Float64(), ")"))
		victim.Resume()
		return
	case kind == 1 && victim == node:
		w.Log("wipe of", victim.Name)
		w.must(victim.Wipe())
	default:
		w.Log("kill of", victim.Name)
		victim.Kill()
	}
	w.restart(victim)
}

// job is one session's part in a round.
type job struct {
	*rand.Rand
	w        *world
	sessions *pgxpool.Pool
}

func (j *job) oneOf(choices ...string) string { return choices[j.IntN(len(choices))] }
func (j *job) pause() string                  { return fmt.Sprint("SELECT pg_sleep(", j.Float64()/2, ")") }

// change returns a statement that changes up to so many rows. Most pass over the rows that others have locked.
func (j *job) change(most int) string {
	t, n := j.oneOf(ledgerTables...), 1+j.IntN(most)
	some := fmt.Sprintf(" WHERE id IN (SELECT id FROM %s ORDER BY md5(id || '%d') LIMIT %d FOR UPDATE %s)",
		t, j.IntN(3), n, j.oneOf("SKIP LOCKED", "SKIP LOCKED", "SKIP LOCKED", ""))
	update := "UPDATE " + t + " SET "
	return j.oneOf(
		update+fmt.Sprintf("v = (v * 7 + %d) %% 100000", j.IntN(1000))+some, // which leaves TOASTed values alone
		update+"v = v + 1"+some,
		update+"id = nextval('ids')"+some,
		update+"day = (day + 1) % 9"+some,
		update+"body = filler(v, CASE WHEN (id + v) % 50 = 0 THEN 90 ELSE 6 END) || CASE WHEN v % 9 = 0 THEN ' marked' ELSE '' END"+some,
		fmt.Sprintf("WITH gone AS (DELETE FROM %s%s RETURNING *) INSERT INTO %[1]s (id, day, v, body) SELECT id, day, v + 2, body FROM gone", t, some),
		"DELETE FROM "+t+some,
		fmt.Sprintf("SELECT refill('%s', %d)", t, n),
		fmt.Sprintf("SELECT refill('%s', %d)", t, 2*n),
		fmt.Sprintf("INSERT INTO unsynced SELECT generate_series(1, %d)", 3*n))
}

// migration returns a statement that changes a table's shape or its partitions.
func (j *job) migration() string {
	t, day := j.oneOf(ledgerTables...), j.IntN(8)
	leaf, bounds := fmt.Sprint("parted_", day), fmt.Sprintf(" FOR VALUES FROM (%d) TO (%d)", day, day+1)
	return j.oneOf(
		"ALTER TABLE "+t+" ADD IF NOT EXISTS extra int DEFAULT 5",
		"ALTER TABLE "+t+" DROP IF EXISTS extra",
		fmt.Sprintf("TRUNCATE %s; SELECT refill('%[1]s', 3000)", t),
		"TRUNCATE "+leaf+j.oneOf("", "; SELECT refill('parted', 2000)"),
		"DROP TABLE "+leaf+"; CREATE TABLE "+leaf+" PARTITION OF parted"+bounds+j.oneOf("", "; SELECT refill('parted', 2000)"),
		"ALTER TABLE parted DETACH PARTITION "+leaf+"; UPDATE "+leaf+" SET v = v + 3; ALTER TABLE parted ATTACH PARTITION "+leaf+bounds,
		// The default partition takes a partition's rows, or gives them up to a new one as pg_partman has it do.
		"ALTER TABLE parted DETACH PARTITION "+leaf+"; INSERT INTO parted SELECT * FROM "+leaf+"; DROP TABLE "+leaf,
		fmt.Sprintf(`CREATE TEMP TABLE moved ON COMMIT DROP AS WITH gone AS (DELETE FROM parted_rest WHERE day = %d RETURNING *) TABLE gone;
			CREATE TABLE IF NOT EXISTS %s PARTITION OF parted %s; INSERT INTO parted TABLE moved`, day, leaf, bounds),
		"CREATE TEMP TABLE scratch (n int) ON COMMIT DROP")
}

// steps returns statements with savepoints and exception blocks, of which some are rolled back.
func (j *job) steps(depth int) (sql []string) {
	for range 1 + j.IntN(4-depth) {
		size := []int{5, 300, 3000, 6000}[j.IntN(4)]
		switch kind, name := j.IntN(20), fmt.Sprint("s", depth); {
		case kind < 5 && depth < 2:
			sql = slices.Concat(sql, []string{"SAVEPOINT " + name}, j.steps(depth+1), []string{j.oneOf("RELEASE ", "ROLLBACK TO ") + name})
		case kind < 7:
			sql = append(sql, fmt.Sprintf(`DO $do$ BEGIN FOR i IN 1..%d LOOP BEGIN
				EXECUTE $x$ %s $x$; IF i %% 2 = %d THEN RAISE 'undone'; END IF;
				EXCEPTION WHEN raise_exception THEN END; END LOOP; END $do$`, 1+j.IntN(5), j.change(size/2), j.IntN(2)))
		case kind < 9:
			sql = append(sql, j.pause())
		case kind < 10:
			sql = append(sql, j.migration())
		default:
			sql = append(sql, j.change(size))
		}
	}
	return sql
}

func (j *job) large() {
	sql := slices.Concat([]string{j.change(4000), j.change(4000)}, j.steps(0), []string{j.pause()})
	name := fmt.Sprintf(" '%d'", j.Uint64())
	switch j.IntN(8) {
	case 0:
		j.run(append(sql, "ROLLBACK"))
	case 1, 2:
		j.run(append(sql, sealSQL, "PREPARE TRANSACTION"+name, j.pause(), j.oneOf("COMMIT", "COMMIT", "ROLLBACK")+" PREPARED"+name))
	default:
		j.transact(sql...)
	}
}

func (j *job) transact(sql ...string) { j.run(append(sql, sealSQL, "COMMIT")) }

// run begins a transaction. One that meets another session's work, or a lost server, just ends there.
func (j *job) run(statements []string) {
	ctx, cancel := context.WithTimeout(j.w.Context(), patience)
	defer cancel()
	conn, err := j.sessions.Acquire(ctx)
	if err != nil {
		return
	}
	defer conn.Release() // which closes a connection that is still in a transaction
	for _, sql := range slices.Concat([]string{"BEGIN"}, statements) {
		if _, err := conn.Exec(ctx, sql); err != nil {
			const deadlock, movedRow, noTable, tableExists, noPartition = "40P01", "40001", "42P01", "42P07", "23514"
			const shutDown, cannotPrepare = "57P01", "0A000"
			expected := []string{deadlock, movedRow, noTable, tableExists, noPartition, shutDown, cannotPrepare}
			if e := new(pgconn.PgError); errors.As(err, &e) && !slices.Contains(expected, e.Code) || ctx.Err() != nil {
				j.w.Errorf("%s: %v", sql, err)
			}
			return
		}
	}
}

// write has a client write many rows at once. It must be saved, whatever deadlocks it meets.
func (j *job) write(u *user) {
	var ops []client.Op
	for id := range 1 + j.IntN(900) {
		ops = append(ops, client.Upsert("plain", client.Values{"id": id, "day": 1, "v": j.IntN(1000), "body": fmt.Sprintf("%0400d", id)}))
	}
	write, err := u.Write(append(ops, client.Update("head", client.Values{"id": 1, "n": 0}))...)
	if err == nil {
		err = write.Wait(j.w.ctx())
	}
	if err != nil {
		j.w.Errorf("a client's write: %v", err)
	}
}
