-- The session rule, in each form that a node has needed for a mutator. See sqlgen.SessionTest. A node stores it again if it is lost.
CREATE TABLE IF NOT EXISTS levada.session_test (name text PRIMARY KEY, test text NOT NULL, path text NOT NULL);

-- keep_session_test writes only what is new, since each client that is refused has it called.
CREATE OR REPLACE FUNCTION levada.keep_session_test(called text, pattern text, tables jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  app_path text := '';
BEGIN
  IF tables IS NOT NULL THEN
    app_path := levada.path_once(tables, '{}');
  END IF;
  IF NOT EXISTS (SELECT FROM levada.session_test WHERE name = called AND path = app_path) THEN
    INSERT INTO levada.session_test VALUES (called, pattern, app_path) ON CONFLICT (name) DO UPDATE SET path = app_path;
  END IF;
END $$;

-- has_session runs a test, which locks the rows that grant the session. To plan it may need the app's search path.
CREATE OR REPLACE FUNCTION levada.has_session(call text[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  question text;
  app_path text;
  holds    boolean;
BEGIN
  SELECT format(test, VARIADIC call), path INTO question, app_path FROM levada.session_test WHERE name = call[1];
  IF FOUND THEN
    app_path := set_config('search_path', app_path, true);
    EXECUTE question INTO holds;
  END IF;
  RETURN holds IS TRUE;
END $$;

-- still_has_session runs a form of the test that has no locks. It is stable, and so reads in its caller's snapshot.
DROP FUNCTION IF EXISTS levada.still_has_session(text[]);
CREATE OR REPLACE FUNCTION levada.still_has_session(call text[], form text) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET lock_timeout = '2s' AS $$
DECLARE
  question text;
  holds    boolean;
BEGIN
  SELECT format(test, VARIADIC call), set_config('search_path', path, true) INTO question
  FROM levada.session_test WHERE name = call[1] || form;
  IF FOUND THEN
    EXECUTE question INTO holds;
  END IF;
  RETURN holds IS TRUE;
END $$;

-- Backends take this error for a passing one. The node then asks has_session itself.
CREATE OR REPLACE FUNCTION levada.wait_for_session() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE lock_not_available USING MESSAGE = 'the session of this write''s user has ended, so the write waits on its device';
END $$;

-- No lock holds off a ban that is a new row, so such a rule is tested again at the commit. A row of levada.look that has a call
-- queues that test. No row outlives its statement.
CREATE UNLOGGED TABLE IF NOT EXISTS levada.look (id xid8 UNIQUE, call text[], tested_at timestamptz, mark int);
DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'levada.look'::regclass AND attname = 'mark') THEN
    SET LOCAL lock_timeout = '200ms';
    ALTER TABLE levada.look ADD mark int;
  END IF;
END $$;

-- A mutator's own snapshot hides the ban. But Postgres runs a cascade in the latest snapshot, and a stable trigger reads in that.
-- So to delete a row of levada.look that has an id runs look_anew. This table stays empty, and so makes no serializable run fail.
CREATE UNLOGGED TABLE IF NOT EXISTS levada.look_cascade (id xid8 REFERENCES levada.look (id) ON DELETE CASCADE);

DROP FUNCTION IF EXISTS levada.queue_look(text[], timestamptz);
CREATE OR REPLACE FUNCTION levada.queue_look(call text[], tested_at timestamptz, mark int = NULL) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  place tid;
BEGIN
  IF queue_look.call <> '{}' THEN
    SET CONSTRAINTS levada.look_due DEFERRED;
  END IF;
  INSERT INTO levada.look VALUES (NULL, queue_look.call, queue_look.tested_at, queue_look.mark) RETURNING ctid INTO place;
  DELETE FROM levada.look WHERE ctid = place;
END $$;

-- looks_at_once reports whether a SET CONSTRAINTS has made look_due immediate. An empty call only has that trigger answer.
CREATE OR REPLACE FUNCTION levada.looks_at_once() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('levada.look', '', true), levada.queue_look('{}', NULL);
  RETURN current_setting('levada.look') = 'answered';
END $$;

-- ban_tables returns the tables of a rule that is tested again at the commit, and none for any other.
CREATE OR REPLACE FUNCTION levada.ban_tables(call text[]) RETURNS SETOF regclass LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT to_regclass(t) FROM levada.session_test, jsonb_array_elements_text(test::jsonb) t
  WHERE name = call[1] || '.tables' ORDER BY 1;
END $$;

CREATE OR REPLACE FUNCTION levada.wrote_ban_tables(call text[]) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM levada.ban_tables(call) t,
      unnest(ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock'))) locked
    WHERE locked = t OR t IN (SELECT relid FROM pg_partition_ancestors(locked)));
END $$;

-- The look at the commit sees the mutator's own changes, which can cover a ban, as when it leaves a team that has been banned.
-- So a mutator that has written the rule's tables may not commit, and its next run locks them first. Only a sequence can tell that
-- run, since nothing else survives the rollback. It has the time of the latest refusal in seconds, above the 31 bits of that
-- write's mark. Another refusal may replace the mark, so a write that keeps failing also locks while there are such refusals.
-- None of this decides whether a mutator may commit, but only how soon.
CREATE SEQUENCE IF NOT EXISTS levada.covered;

CREATE OR REPLACE FUNCTION levada.refuse_cover(mark int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM setval('levada.covered', (extract(epoch FROM clock_timestamp())::bigint % (1::bigint << 32) << 31) | mark);
  RAISE lock_not_available USING MESSAGE = 'the mutator has written a table of the session rule, so it must run again with that locked';
END $$;

-- expect_session takes a number that stands for the write. A backend that sets levada.looks_again is spared refuse_cover. It
-- promises to claim the ticket in the setting levada.second_look on another connection, which sees only what is committed.
DROP FUNCTION IF EXISTS levada.expect_session(text[]);
CREATE OR REPLACE FUNCTION levada.expect_session(call text[], mark int, keeps_failing boolean) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
DECLARE
  tables      CONSTANT jsonb := (SELECT test FROM levada.session_test WHERE name = call[1] || '.tables');
  looks_again CONSTANT boolean := coalesce(current_setting('levada.looks_again', true) = 'on', false);
  locks       boolean := false;
BEGIN
  IF jsonb_array_length(tables) > 0 AND NOT looks_again THEN
    SELECT is_called AND (last_value & x'7fffffff'::int = mark
      OR keeps_failing AND last_value >> 31 > extract(epoch FROM clock_timestamp()) - 10) INTO locks FROM levada.covered;
  END IF;
  IF locks THEN
    EXECUTE format('LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE', (SELECT string_agg(t::text, ', ') FROM levada.ban_tables(call) t));
  END IF;
  IF NOT levada.has_session(call) THEN
    PERFORM levada.wait_for_session();
  ELSIF locks THEN -- no ban can come now, but a snapshot may hide one that came before the lock
    IF (CASE WHEN levada.has_snapshot() THEN levada.latest_standing(call) <> 'holds' END) THEN
      PERFORM levada.wait_for_session();
    END IF;
  ELSIF tables IS NOT NULL THEN
    PERFORM levada.queue_look(call, NULL, CASE WHEN NOT looks_again THEN mark END),
      set_config('levada.second_look', jsonb_build_object('ticket', '?' || call::text, 'tables', tables)::text, true);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION levada.has_snapshot() RETURNS boolean LANGUAGE sql STABLE
RETURN current_setting('transaction_isolation') IN ('repeatable read', 'serializable');

-- standing is 'holds', 'banned' by another transaction's row, or 'ended' in a way that this one may have brought about.
CREATE OR REPLACE FUNCTION levada.standing(call text[]) RETURNS text LANGUAGE sql STABLE
RETURN CASE WHEN levada.still_has_session(call, '.again') THEN 'holds'
  WHEN levada.still_has_session(call, '.others') THEN 'ended' ELSE 'banned' END;

-- look_anew replaces the call in the setting levada.look with its standing.
CREATE OR REPLACE FUNCTION levada.look_anew() RETURNS trigger LANGUAGE plpgsql STABLE SET enable_seqscan = on AS $$
BEGIN
  PERFORM set_config('levada.look', levada.standing(current_setting('levada.look')::text[]), true);
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION levada.latest_standing(call text[]) RETURNS text
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  replica CONSTANT boolean := current_setting('session_replication_role') = 'replica'; -- which switches cascades off
  place   tid;
BEGIN
  PERFORM set_config('levada.look', call::text, true);
  PERFORM set_config('session_replication_role', 'origin', true) WHERE replica;
  INSERT INTO levada.look VALUES (pg_current_xact_id()) RETURNING ctid INTO place;
  DELETE FROM levada.look WHERE ctid = place;
  PERFORM set_config('session_replication_role', 'replica', true) WHERE replica;
  RETURN current_setting('levada.look');
END $$;

-- A mutator may end its own session, as one that signs out does. Under a snapshot, only then does it see that end itself.
-- Without one, that can be so if it has written the rule's tables.
CREATE OR REPLACE FUNCTION levada.retest_session() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  blind    CONSTANT boolean := levada.has_snapshot();
  standing text;
  passes   boolean;
BEGIN
  IF TG_TABLE_NAME = 'ledger' THEN
    RETURN NULL; -- to drop an earlier release's trigger there would make all writes wait behind a pg_dump
  ELSIF NEW.call = '{}' THEN
    PERFORM set_config('levada.look', 'answered', true);
    RETURN NULL;
  END IF;
  standing := CASE WHEN blind THEN levada.latest_standing(NEW.call) ELSE levada.standing(NEW.call) END;
  passes := standing = 'holds';
  IF standing = 'ended' AND blind THEN
    passes := NOT levada.still_has_session(NEW.call, '.again');
  ELSIF standing = 'ended' THEN
    passes := levada.wrote_ban_tables(NEW.call);
  END IF;
  IF NOT passes THEN
    PERFORM levada.wait_for_session();
  ELSIF NEW.mark IS NOT NULL AND levada.wrote_ban_tables(NEW.call) THEN
    PERFORM levada.refuse_cover(NEW.mark);
  ELSIF NEW.tested_at IS DISTINCT FROM statement_timestamp() OR levada.looks_at_once() THEN
    -- More work may come. Only a commit runs what is queued now in the same statement, and while it is still deferred.
    PERFORM levada.queue_look(NEW.call, statement_timestamp(), NEW.mark);
  END IF;
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = ('levada.look'::regclass, 'look_due')) THEN
    CREATE CONSTRAINT TRIGGER look_due AFTER INSERT ON levada.look INITIALLY DEFERRED
      FOR EACH ROW WHEN (NEW.call IS NOT NULL) EXECUTE FUNCTION levada.retest_session();
    ALTER TABLE levada.look ENABLE ALWAYS TRIGGER look_due;
    CREATE OR REPLACE TRIGGER anew BEFORE DELETE ON levada.look_cascade EXECUTE FUNCTION levada.look_anew();
  END IF;
END $$;
