package doctor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/pgurl"
	"github.com/levada-sync/levada/internal/session/record"
)

const (
	otherConnections = 3 + 5 // of one node, besides those of writes and a first copy: for records, and its tailer
	longTransaction  = time.Minute
)

func (d *doctor) checkPostgres(ctx context.Context) {
	var tables []pg.Table
	if d.config != nil {
		tables = d.config.UpstreamTables()
	}
	db, err := pg.New(d.Upstream, tables, silent)
	if err == nil {
		installation := install.New(db)
		installation.PollForMigrations = d.config != nil && d.config.PollForMigrations
		d.postgres, err = inspect.Examine(ctx, installation)
	}
	switch err = pg.AsSetup(err); {
	case errors.Is(err, pg.ErrSetup):
		problems := strings.TrimPrefix(err.Error(), pg.ErrSetup.Error()+": ")
		for problem := range strings.SplitSeq(problems, "\n  and: ") {
			d.fail("%s", problem)
		}
	case err != nil:
		d.fail("%s\na node would wait for this to pass: start Postgres, or give --upstream its primary", admin.OneLine(pgurl.Explain(err)))
	default:
		d.judge(ctx, db, d.postgres)
		d.checkSlots(ctx, db)
		d.checkStandbys(ctx, db)
		d.checkNeeds(ctx, db)
	}
	if d.Records == "" {
		return
	}
	if err := record.Examine(ctx, d.Records); err != nil {
		d.fail("--records: %s", admin.OneLine(err))
	} else {
		d.ok("the record database can be written")
	}
}

func (d *doctor) checkNeeds(ctx context.Context, db *pg.DB) {
	needs, err := inspect.Needs(ctx, install.New(db))
	if d.config != nil && d.config.Mutators.URL != "" {
		grants, failure := inspect.MissingGrants(ctx, db)
		needs, err = append(needs, grants...), errors.Join(err, failure)
	}
	for _, need := range d.postgres.Planless { // which are known before the first start too
		if !slices.ContainsFunc(needs, func(n pg.Need) bool { return n.Command == need.Command && !n.Warning }) {
			needs = append(needs, need)
		}
	}
	for _, need := range needs {
		say := d.fail
		if need.Warning {
			say = d.warn
		}
		say("%s\nrun: %s", need.Why, need.Command)
	}
	if err != nil {
		d.fail("could not find out whether Levada waits for you: %s", admin.OneLine(err))
	}
}

// ampleDecodingMemory takes a transaction of some millions of short rows.
const ampleDecodingMemory = 512 << 20

func (d *doctor) judge(ctx context.Context, db *pg.DB, e *inspect.Examination) {
	d.ok("version %s; its settings and this role's privileges will do", e.Version)
	if d.config != nil {
		if err := d.config.CheckRules(e.Schema); err != nil {
			d.fail("%v", err)
		} else {
			d.ok("the tables can be synced (%s with their indexes), and the rules fit them", admin.Bytes(e.Bytes))
			d.checkProbes(e.Schema)
			d.checkSelects(ctx, db, e.Schema)
			positions, _ := inspect.Positions(ctx, db, e.Schema) // it is only advice
			for _, p := range positions {
				d.warn("%v", p)
			}
			d.checkWrites(e)
			d.adviseOnRestores(ctx, db, e.Schema)
		}
	}
	if len(e.RowSecurity) > 0 {
		d.warn("Postgres's row-level security does not apply to what Levada syncs: "+
			"make sure that the rules of %s hide and protect what their policies do", strings.Join(e.RowSecurity, ", "))
	}
	if e.PublicIsOpen {
		d.warn("any role can put a function in the way of one that your triggers call, and so run it as whoever writes: " +
			"run REVOKE CREATE ON SCHEMA public FROM PUBLIC")
	}
	if e.TriggerAdvice != "" {
		d.warn("%s", e.TriggerAdvice)
	}
	if !e.WALBounded {
		d.warn("%s", install.UnboundedWAL)
	}
	if memory := int64(e.DecodingMemory.Stream) << 10; memory < min(e.Bytes, ampleDecodingMemory) {
		d.warn("Postgres decodes a transaction of over %s on its disk, and later commits wait longer behind it: if you run bulk "+
			"jobs and it can spare 1 GB for each of two tailers, run ALTER ROLE CURRENT_USER SET logical_decoding_work_mem = '1GB' "+
			"as Levada's role", admin.Bytes(memory))
	}
	for _, refusal := range e.Refused {
		d.warn("%s", refusal)
	}
	if need := cmp.Or(d.WriteConnections, e.Allowed.ForWrites()) + e.Allowed.ForCopy() + otherConnections; e.FreeConnections < need {
		d.warn("one node may open %d connections, and %d are free: raise max_connections, or lower --write-connections",
			need, e.FreeConnections)
	}
	if e.OldestWrite > longTransaction {
		d.warn("a transaction has been open for %v, and a first copy waits for it: find it in pg_stat_activity",
			e.OldestWrite.Round(time.Second))
	}
}

func (d *doctor) checkSlots(ctx context.Context, db *pg.DB) {
	slots, err := inspect.Slots(ctx, db)
	if err != nil {
		d.fail("cannot read pg_replication_slots: %s", admin.OneLine(err))
		return
	}
	need := 2
	for _, slot := range slots {
		if slot.Ours {
			need--
		}
		switch kept := admin.Bytes(slot.Kept); {
		case slot.Ours && slot.Lost:
			d.warn("the slot has lost its WAL, so nodes must repair their copies: " +
				"start a tailer, and raise max_slot_wal_keep_size")
		case slot.Ours && slot.Owner == "":
			d.warn("nobody reads the slot, which keeps %s of WAL: start Levada, or run levada uninstall", kept)
		case slot.Ours:
			d.slotIsRead = true
			d.ok("the slot is read from %s, and keeps %s of WAL", slot.Owner, kept)
		case slot.Owner == "":
			d.warn("nobody reads the slot %s, which is not this database's Levada's, and keeps %s of WAL: "+
				"if it is left over, and is not that of a standby which is away, run SELECT pg_drop_replication_slot('%[1]s')", slot.Name, kept)
		}
	}
	if d.postgres.FreeSlots < need {
		d.fail("%d more slots are needed, and %d are free: drop unused ones, or raise max_replication_slots",
			need, d.postgres.FreeSlots)
	}
}

func (d *doctor) checkStandbys(ctx context.Context, db *pg.DB) {
	db.FailoverMayLoseWrites = d.config != nil && d.config.FailoverMayLoseWrites
	standbys, err := install.Standbys(ctx, db, nil)
	if err != nil {
		d.fail("cannot list the standbys: %s", admin.OneLine(err))
		return
	}
	switch _, command := standbys.Question(); {
	case standbys.Obstacle() != "":
		d.fail("%s", standbys.Obstacle())
	case standbys.MayLose && !standbys.Awaited():
		d.warn("%v\na failover can take back writes that were reported saved: accept that, or remove the setting", standbys)
	case command != "":
		d.warn("%v\nsay which replicas may be promoted, with --never for the others: %s", standbys, command)
	case standbys.Unready() != "":
		d.warn("%v\n%s", standbys, standbys.Unready())
	case standbys.Blind && standbys.Synchronous:
		d.warn("%v\nthis role cannot see whether another's migration has committed, so sync may wait for that: GRANT pg_monitor to it", standbys)
	case standbys.Blind:
		d.warn("%v\nthis role cannot tell a standby from a backup: GRANT pg_monitor to it", standbys)
	default:
		d.ok("%v", standbys)
	}
}
