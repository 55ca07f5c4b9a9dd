package write

import (
	"context"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// use_book waits at a gate, so that a test can replace its table after the write's claim.
const bookDDL = `CREATE TABLE book (id int8 PRIMARY KEY); CREATE TABLE relay (id int8);
	CREATE FUNCTION use_book() RETURNS int8 LANGUAGE plpgsql SET lock_timeout = 0 AS
		'BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN (SELECT count(*) FROM book); END';
	CREATE FUNCTION use_book_now() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM use_book(); RETURN NULL; END';
	CREATE FUNCTION pass_on() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO relay VALUES (1); RETURN NULL; END';
	INSERT INTO event VALUES (-1, -1);`

const (
	sealBook    = "INSERT INTO levada.sealed VALUES ('book', 'public.book', 'book'::regclass, true)"
	replaceBook = "DROP TABLE book CASCADE; CREATE TABLE book (id int8 PRIMARY KEY)"
)

func deferredTrigger(table, function string) string {
	return "CREATE CONSTRAINT TRIGGER " + function + " AFTER INSERT ON " + table +
		" INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION " + function + "();"
}

// wantToWait runs a write until it has been tried again, and demands that nothing was settled.
func (d *device) wantToWait(write *protocol.Write, meanwhile func()) {
	d.Helper()
	last := d.last
	ctx, cancel := context.WithCancel(d.Context())
	q, ended := d.queue([]*protocol.Write{write}), make(chan struct{})
	go func() { q.run(ctx); close(ended) }()
	meanwhile()
	d.until("it waits or is settled", func() bool { return d.w.retried.Load()+d.w.saved.Load()+d.w.rejected.Load() > int64(last) })
	cancel()
	<-ended
	if d.last--; d.w.saved.Load()+d.w.rejected.Load() > int64(last) {
		d.Error("the write was settled beside a replaced table")
	}
}

func TestAWriteWaitsIfItsCodeHasUsedATableThatWasReplacedAfterItsClaim(t *testing.T) {
	t.Parallel()
	for name, ddl := range map[string]string{
		"a trigger":               "CREATE TRIGGER t AFTER INSERT ON event FOR EACH ROW EXECUTE FUNCTION use_book_now()",
		"a deferred trigger":      deferredTrigger("event", "use_book_now"),
		"one that another queues": deferredTrigger("event", "pass_on") + deferredTrigger("relay", "use_book_now"),
		"one that cannot run early": deferredTrigger("event", "pass_on") + deferredTrigger("relay", "use_book_now") + `
			CREATE TABLE owner (id int8 PRIMARY KEY); ALTER TABLE relay ADD FOREIGN KEY (id) REFERENCES owner INITIALLY DEFERRED;
			CREATE OR REPLACE FUNCTION pass_on() RETURNS trigger LANGUAGE plpgsql AS
				'BEGIN INSERT INTO relay VALUES (1); INSERT INTO owner VALUES (1); RETURN NULL; END'`,
		"a default": "ALTER TABLE event ADD books int8; ALTER TABLE event ALTER books SET DEFAULT use_book()",
		"a rule":    "CREATE RULE r AS ON INSERT TO event DO ALSO INSERT INTO relay VALUES (use_book())",
		"a cascade": `ALTER TABLE relay ADD FOREIGN KEY (id) REFERENCES event ON DELETE CASCADE; INSERT INTO relay VALUES (-1);
			CREATE TRIGGER t AFTER DELETE ON relay FOR EACH ROW EXECUTE FUNCTION use_book_now()`,
	} {
		for _, kind := range []string{"event", "sql"} {
			t.Run(name+" of "+kind, func(t *testing.T) {
				f := newInstalled(t, bookDDL+ddl)
				d := &device{fixture: f, w: f.following(Config{}), name: "a", kind: kindsOfWrite[kind]}
				write := d.write(1, sound)
				if name == "a cascade" && kind == "sql" {
					write = sqlMutator(kind, "DELETE FROM event")
				} else if name == "a cascade" {
					f.schema.Rules = []byte(`{"event": {"delete": true}}`)
					write = ops(0, `{"delete": "event", "row": {"id": -1}}`)
				}
				f.exec(sealBook + "; SELECT pg_advisory_lock(7)")
				d.wantToWait(write, func() {
					f.until("the write is at the gate", func() bool {
						return f.value(`SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database
							WHERE objid = 7 AND NOT granted AND datname = current_database()`) == "1"
					})
					f.exec(replaceBook)
					f.exec("SELECT pg_advisory_unlock(7)")
				})
				f.wantEvents("-1")
				f.exec("UPDATE levada.sealed SET relation = 'book'::regclass WHERE name = 'book'")
				d.send("saved", write)
			})
		}
	}
}

func TestAWriteWaitsIfItsForeignKeyNamesAReplacedTable(t *testing.T) {
	const key = "; INSERT INTO book VALUES (1); ALTER TABLE event ADD FOREIGN KEY (n) REFERENCES book NOT VALID"
	f := newInstalled(t, bookDDL+key)
	d := &device{fixture: f, w: f.following(Config{Connections: 1}), name: "a", kind: kindsOfWrite["event"]}
	f.exec(sealBook + "; INSERT INTO levada.sealed VALUES ('event', 'public.event', 'event'::regclass, true) ON CONFLICT DO NOTHING")
	d.send("saved", event(1)) // so that its statements have plans
	f.exec(replaceBook + key)
	d.wantToWait(event(1), func() {})
}

func TestOnlyAWriteThatCanRunCodeChecksEverySeal(t *testing.T) {
	f := newInstalled(t, "ALTER TABLE event ADD at timestamptz DEFAULT now(), ADD FOREIGN KEY (n) REFERENCES event INITIALLY DEFERRED",
		"CREATE TRIGGER t BEFORE UPDATE ON event FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()")
	f.exec(`INSERT INTO levada.sealed VALUES ('event', 'public.event', 'event'::regclass, true) ON CONFLICT DO NOTHING;
		CREATE SEQUENCE checks;
		CREATE OR REPLACE FUNCTION levada.finish_sealed() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('public.checks'); END $$`)
	d := &device{fixture: f, w: f.following(Config{}), name: "a"}
	d.send("saved saved", event(1), event(1))
	f.want("SELECT is_called FROM checks", "false")
	d.send("saved", ops(0, `{"update": "event", "row": {"id": 1, "n": 2}}`))
	f.want("SELECT is_called FROM checks", "true")
}
