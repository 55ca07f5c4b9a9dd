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

-- still_has_session is the same test without its locks.
CREATE OR REPLACE FUNCTION levada.still_has_session(call text[]) RETURNS boolean LANGUAGE sql SET lock_timeout = '2s'
RETURN levada.has_session(array_prepend(call[1] || '.again', call[2:]));

-- Backends take this error for a passing one. The node then asks has_session itself.
CREATE OR REPLACE FUNCTION levada.wait_for_session() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE lock_not_available USING MESSAGE = 'the session of this write''s user has ended, so the write waits on its device';
END $$;

-- No lock holds off a ban that is a new row, so such a rule is tested again before the commit. The ledger's trigger does that
-- at READ COMMITTED. A snapshot hides the new row, so at other levels the backend claims the ticket in the setting
-- levada.second_look on another connection. That has the rule's tables too.
CREATE OR REPLACE FUNCTION levada.expect_session(call text[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
BEGIN
  IF NOT levada.has_session(call) THEN
    PERFORM levada.wait_for_session();
  END IF;
  PERFORM set_config('levada.second_look', jsonb_build_object('ticket', '?' || call::text, 'tables', test::jsonb)::text, true)
  FROM levada.session_test WHERE name = call[1] || '.tables';
END $$;

-- A mutator that has written the rule's tables may have ended its own session, as one that signs out does.
CREATE OR REPLACE FUNCTION levada.retest_session() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  look CONSTANT jsonb := nullif(current_setting('levada.second_look', true), '');
BEGIN
  IF look IS NULL OR levada.still_has_session(substr(look->>'ticket', 2)::text[]) THEN
    RETURN NULL;
  END IF;
  PERFORM levada.wait_for_session() WHERE NOT EXISTS (
    SELECT FROM pg_locks, jsonb_array_elements_text(look->'tables') name
    WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relation = to_regclass(name));
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = ('levada.ledger'::regclass, 'session')) THEN
    CREATE CONSTRAINT TRIGGER session AFTER INSERT OR UPDATE OF last ON levada.ledger INITIALLY DEFERRED FOR EACH ROW
      WHEN (current_setting('levada.mutating', true) = 'on' AND current_setting('transaction_isolation') = 'read committed')
      EXECUTE FUNCTION levada.retest_session();
    ALTER TABLE levada.ledger ENABLE ALWAYS TRIGGER session;
  END IF;
END $$;
