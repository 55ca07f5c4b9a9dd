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

-- Backends take this error for a passing one. The node then asks has_session itself.
CREATE OR REPLACE FUNCTION levada.expect_session(call text[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
BEGIN
  IF NOT levada.has_session(call) THEN
    RAISE lock_not_available USING MESSAGE = 'the session of this write''s user has ended, so the write waits on its device';
  END IF;
END $$;
