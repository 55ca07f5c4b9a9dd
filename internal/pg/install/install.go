package install

import (
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/tail"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/pg/relay"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
)

// installSQL is every package's files, in the order of their names, and then the triggers.
var installSQL = func() (script string) {
	texts := map[string][]byte{}
	for _, part := range []embed.FS{SQL, failover.SQL, seal.SQL, cell.SQL, schema.SQL, epochs.SQL, snapshot.SQL, tail.SQL} {
		files, _ := part.ReadDir("sql") // embedded files cannot fail to be read
		for _, file := range files {
			texts[file.Name()], _ = part.ReadFile("sql/" + file.Name())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		script += string(texts[name])
	}
	return script + planless.InstallSQL + relay.ConnectSQL
}()

// lockForUpgradeSQL locks the tables that an upgrade replaces or alters, whose names take the place of %s. Whoever else
// uses one waits behind an upgrade that queues for it: every client's write, if that is levada.meta or the ledger.
//
// So the upgrade first watches, holding up nobody, whether the transactions that use those tables end within 3 s, as
// mutators do and a dump does not. Only then does it queue, for at most as long. Any further lock should then be free.
const lockForUpgradeSQL = `
	do $$
	declare
		deadline timestamptz := clock_timestamp() + '3 s';
		names text[] := '{%s}';
		users text[];
		name text;
	begin
		loop
			users := array(select virtualtransaction from pg_locks
				where relation in (select to_regclass(unnest(names)))
					and database = (select oid from pg_database where datname = current_database())
					and pid is distinct from pg_backend_pid() and (users is null or virtualtransaction = any (users)));
			exit when users = '{}';
			if clock_timestamp() > deadline then
				raise lock_not_available;
			end if;
			perform pg_sleep(0.02);
		end loop;
		deadline := clock_timestamp() + '3 s';
		set local lock_timeout = '3 s';
		perform pg_advisory_xact_lock(x'6c65766164610004'::bigint); -- levada.lock_vouched's, which a tailer takes before the tables
		foreach name in array names loop
			continue when to_regclass(name) is null;
			perform set_config('lock_timeout', greatest(1, extract(epoch from deadline - clock_timestamp()) * 1000)::int::text, true);
			execute 'lock ' || name;
		end loop;
	end $$;
	set local lock_timeout = '200ms';`

// Identity is made once for a database, and outlives epochs, failovers and restores.
type Identity struct {
	Database string // a log or a data folder made under another name belongs to another database
	Secret   []byte // 32 random bytes, which sign client ids
	Ledger   uint32 // as seal.LedgerSQL, so a dump's restore does change this

	// Only Install sets these. If Postgres has no configuration yet, this process's will do, and Schema is its tables,
	// to check its rules against. Otherwise Differs says whether the stored configuration is another.
	// Newer says that to apply this process's would undo no levada apply.
	Schema         *row.Schema
	Differs, Newer bool
}

// Install makes the schema levada if it is missing. Any number of processes may run it at once. It publishes nothing and
// replaces no configuration, so a process with another one cannot disturb a running tailer.
func (in *Installation) Install(ctx context.Context) (Identity, error) {
	conn, err := in.DB.Connect(ctx, "control", nil)
	if err != nil {
		return Identity{}, pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	if err := CheckServerOn(ctx, in.DB, conn); err != nil {
		return Identity{}, err
	}
	if err := in.install(ctx, conn); err != nil {
		return Identity{}, err
	}
	identity, err := in.identify(ctx, conn)
	if err != nil {
		return Identity{}, err
	}
	var stored bool
	if stored, identity.Differs, err = compareStored(ctx, conn, in.DB.Wanted); err == nil {
		identity.Newer, err = in.fileIsNewer(ctx, conn)
	}
	if err != nil {
		return Identity{}, err
	}
	if advice, err := AdviseOnTriggers(ctx, conn, in.PollForMigrations); err != nil {
		return Identity{}, err
	} else if advice != "" {
		in.DB.Log.Warn(advice)
	}
	if stored { // whatever migrations have done to its tables since must not keep a node from starting
		return identity, nil
	}
	described, err := schema.ReadWanted(ctx, in.DB, conn)
	if err != nil {
		return Identity{}, err
	}
	identity.Schema = described.Schema
	return identity, nil
}

// compareStored says whether Postgres has a configuration, and whether that is another than the file's.
func compareStored(ctx context.Context, conn *pgx.Conn, file []pg.WantedTable) (stored, differs bool, _ error) {
	tables, err := schema.WithKeptOrder(ctx, conn, file)
	if err != nil {
		return false, false, err
	}
	err = conn.QueryRow(ctx, `select count(*) > 0,
		count(*) > 0 and jsonb_object_agg(name, note->'wanted') <>
			(select jsonb_object_agg(t->>'name', t) from jsonb_array_elements($1) t)
		from levada.synced where note->'wanted' <> 'null'`, tables).Scan(&stored, &differs)
	return stored, differs, err
}

// CheckBeforeUpgrade fails if Apply would refuse this process's tables and rules, unless they are the stored ones, which
// need no Apply. It changes nothing.
func (in *Installation) CheckBeforeUpgrade(ctx context.Context, check func(*row.Schema) error) error {
	conn, err := in.DB.Connect(ctx, "control", nil)
	if err != nil {
		return pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	if err := InstallForNow(ctx, conn); err != nil {
		return err
	}
	if stored, differs, err := compareStored(ctx, conn, in.DB.Wanted); err != nil || stored && !differs {
		return err
	}
	described, err := schema.ReadWanted(ctx, in.DB, conn)
	if err != nil {
		return err
	}
	return check(described.Schema)
}

// Apply stores this process's tables and rules in Postgres, if they fit the catalog and check accepts their schema.
// Every node takes them up at that commit.
func (in *Installation) Apply(ctx context.Context, check func(*row.Schema) error) (applied Applied, err error) {
	conn, err := in.DB.Connect(ctx, "control", nil)
	if err != nil {
		return applied, pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	described, err := DescribeUninstalled(ctx, in.DB, conn) // so that a mistake installs and upgrades nothing
	if err == nil {
		err = check(described.Schema)
	}
	if err == nil {
		_, err = planRelease(ctx, conn, in.DB.Wanted, in.Release)
	}
	if err == nil {
		_, err = conn.Exec(ctx, "rollback")
	}
	if err == nil {
		err = in.install(ctx, conn)
	}
	if err == nil {
		err = schema.SetIdentities(ctx, conn, described.Notes)
	}
	if err != nil {
		return applied, err
	}
	for { // Postgres may end it to break a deadlock with a migration, or with a tailer that begins an epoch
		err = pgx.BeginFunc(ctx, conn, func(pgx.Tx) (err error) {
			applied, err = StoreTables(ctx, conn, in.DB.Wanted, in.Release, in.Reassign)
			return err
		})
		if pg.SQLState(err) != pg.DeadlockDetected {
			return applied, err
		}
	}
}

func (in *Installation) install(ctx context.Context, conn *pgx.Conn) error {
	if err := in.CheckMayInstall(ctx, conn); err != nil {
		return err
	}
	if err := in.outwaitLongJobs(ctx, conn); err != nil {
		return err
	}
	return in.RunInstall(ctx, conn, false)
}

// RunInstall installs or upgrades, whatever the seal says. Restored says that this is to end a restore.
func (in *Installation) RunInstall(ctx context.Context, conn *pgx.Conn, restored bool) error {
	if version, err := pg.InstalledVersion(ctx, conn); err != nil || version >= pg.InstallVersion {
		return err
	}
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "select pg_advisory_xact_lock($1)", pg.InstallLock); err != nil {
			return err
		}
		version, err := pg.InstalledVersion(ctx, conn)
		database := pg.NewID()
		if err == nil && version == 0 {
			err = CheckSchemaIsFree(ctx, conn)
		}
		if err == nil && version == 0 && in.MayInstall != nil {
			err = in.MayInstall(database)
		}
		if err != nil || version >= pg.InstallVersion {
			return err
		}
		if err := runInstallSQL(ctx, conn); err != nil {
			return err
		}
		if err := cell.AskForLetters(ctx, conn); err != nil {
			return err
		}
		// A database that a restore has left without the schema is no new installation, and goes on by polling.
		if isNew := version == 0 && !restored; isNew && !in.PollForMigrations {
			if err := RequireTriggers(ctx, conn); err != nil {
				return err
			}
		}
		if _, err := tx.Exec(ctx, KeepOwnerSQL); err != nil {
			return err
		}
		secret := make([]byte, 32)
		rand.Read(secret)
		_, err = tx.Exec(ctx, `insert into levada.meta (version, database, secret, copied) values ($1, $2, $3, $4)
			on conflict (one) do update set version = excluded.version`, pg.InstallVersion, database, secret, restored)
		if err == nil && version == 0 {
			err = beginSeal(ctx, conn, restored)
		} else if err == nil && version < schema.FirstOwnOrderVersion {
			err = upgradeTextOrder(ctx, conn, restored)
		}
		if err == nil && version > 0 && version < schema.FirstRollsVersion && !restored { // a restore has new notes made anyway
			_, err = tx.Exec(ctx, schema.RenumberSQL)
		}
		return err
	})
}

// beginSeal draws a generation, since whatever a device has seen before was another installation's.
func beginSeal(ctx context.Context, conn *pgx.Conn, restored bool) error {
	err := seal.Begin(ctx, conn, restored)
	if err == nil {
		_, err = conn.Exec(ctx, fmt.Sprintf("select levada.start_generation(); update levada.seal set first = %t", !restored))
	}
	return err
}

var addedColumn = regexp.MustCompile(`(?m)^alter table (levada\.\w+) add if not exists (\w+) .*;$`)

// runInstallSQL needs a transaction. It leaves out each statement that adds a column which is there, since Postgres would
// lock the table all the same. So an upgrade that alters neither levada.meta nor the ledger waits for no mutator.
func runInstallSQL(ctx context.Context, conn *pgx.Conn) error {
	var present []string
	err := conn.QueryRow(ctx, `select array(select format('levada.%s %s', relname, attname)
		from pg_class c join pg_attribute on attrelid = c.oid where relnamespace = to_regnamespace('levada'))`).Scan(&present)
	if err == nil {
		err = dropTwins(ctx, conn)
	}
	if err != nil {
		return err
	}
	var locked []string // in the script's order, which is that in which a write takes levada.meta and the ledger
	script := addedColumn.ReplaceAllStringFunc(installSQL, func(statement string) string {
		names := addedColumn.FindStringSubmatch(statement)
		if slices.Contains(present, names[1]+" "+names[2]) {
			return ""
		}
		locked = append(locked, names[1])
		return statement
	})
	if !slices.Contains(present, "levada.seal one") { // the seal comes with a trigger on the ledger
		locked = append(locked, "levada.ledger")
	}
	_, err = conn.Exec(ctx, fmt.Sprintf(lockForUpgradeSQL, strings.Join(append(locked, "levada.epoch"), ","))+script)
	if pg.SQLState(err) == pg.LockNotAvailable {
		return fmt.Errorf("the schema levada cannot be upgraded while a transaction uses it for over 3 s, "+
			"as pg_dump's or a slow mutator's does: %w", err)
	}
	return pg.ExplainOwnership(err)
}

// Outdated returns the Identity.Database of an installation that an earlier release made, and otherwise "". Install
// and Apply would upgrade it, after which that release's processes can sync nothing.
func (in *Installation) Outdated(ctx context.Context) (database string, _ error) {
	conn, err := in.DB.Connect(ctx, "control", nil)
	if err != nil {
		return "", pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	version, err := pg.InstalledVersion(ctx, conn)
	if err == nil && version > 0 && version < pg.InstallVersion {
		err = conn.QueryRow(ctx, "select database from levada.meta").Scan(&database)
	}
	return database, err
}

// Identity returns what Install did, without checking or installing anything.
func (in *Installation) Identity(ctx context.Context) (Identity, error) {
	return pg.Ask(ctx, in.DB, func(conn *pgx.Conn) (Identity, error) { return in.identify(ctx, conn) })
}

func readIdentity(ctx context.Context, conn *pgx.Conn) (id Identity, err error) {
	err = conn.QueryRow(ctx, "select database, secret from levada.meta").Scan(&id.Database, &id.Secret)
	return id, pg.ExplainMissing(err)
}

// DescribeUninstalled is describe for a database in which nothing may be installed yet. See InstallForNow.
func DescribeUninstalled(ctx context.Context, db *pg.DB, conn *pgx.Conn) (*schema.Description, error) {
	if err := InstallForNow(ctx, conn); err != nil {
		return nil, err
	}
	return schema.ReadWanted(ctx, db, conn)
}

// InstallForNow makes the functions that read a table's shape, if need be, in a transaction that it leaves open for the
// caller to abandon.
func InstallForNow(ctx context.Context, conn *pgx.Conn) error {
	if _, err := conn.Exec(ctx, fmt.Sprintf("begin; select pg_advisory_xact_lock(%d)", pg.InstallLock)); err != nil {
		return err
	}
	version, err := pg.InstalledVersion(ctx, conn)
	if err == nil && version < pg.InstallVersion {
		err = runInstallSQL(ctx, conn)
	}
	return err
}

// Installation is what Levada keeps in the database: the schema levada, with the configuration that is in force.
type Installation struct {
	DB *pg.DB

	// PollForMigrations allows a new installation without event triggers. It is set before Install.
	PollForMigrations bool
	// Release says what Apply does with the declared queries that this process's tables lack.
	Release declare.Release
	// Reassign is what Apply answers about names that have passed on.
	Reassign Reassign
	// StartReassigns has the names in a lone node's --reassign.
	StartReassigns []string
	// MayInstall, if set, can refuse a first installation, given the Identity.Database that this would make.
	MayInstall func(database string) error
	// LastStart is what NoteStart last noted, if the caller has kept that. It is set before Install.
	LastStart json.RawMessage
	// AppliesFile says that the caller will Apply its tables, if Identity.Newer. It is set before Install.
	AppliesFile bool
	// Had, if set, returns the last schema that the caller's folder has had from a database, or nil. It too is set before Install.
	Had func(database string) *row.Schema
	// Known, if set, returns the Identity.Database of the caller's folder or log, or "". It too is set before Install.
	Known func(context.Context) string

	remembered   atomic.Pointer[string] // see Remember
	followedHere atomic.Bool            // see FollowedHere
}

// New does not connect.
func New(db *pg.DB) *Installation { return &Installation{DB: db} }
