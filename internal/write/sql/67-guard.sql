-- The statements with which a backend acts as the user. See sqlgen.Guard. A node stores one again if it is lost.
CREATE TABLE IF NOT EXISTS levada.statement (name text PRIMARY KEY, sql text NOT NULL, stored timestamptz NOT NULL DEFAULT now());

CREATE OR REPLACE FUNCTION levada.keep_statements(statements jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO levada.statement SELECT * FROM jsonb_each_text(statements) ORDER BY 1 ON CONFLICT DO NOTHING;
  IF FOUND THEN
    DELETE FROM levada.statement WHERE name IN (SELECT name FROM levada.statement ORDER BY stored DESC OFFSET {{most_statements}});
  END IF;
END $$;

CREATE OR REPLACE FUNCTION levada.statement_named(called text) RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT sql FROM levada.statement WHERE name = called);
END $$;

-- prepare readies some of them in this session, which behind a pooler the backend cannot know. They run with its own rights.
-- The first call of a transaction may make room.
CREATE OR REPLACE FUNCTION levada.prepare(names text[], is_first boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  ready  CONSTANT text[] := ARRAY(SELECT name FROM pg_prepared_statements WHERE starts_with(name, 'levada_'));
  called text;
BEGIN
  IF names <@ ready THEN
    RETURN;
  END IF;
  FOR called IN SELECT unnest(ready) WHERE is_first AND cardinality(ready) >= {{most_prepared}} EXCEPT SELECT unnest(names) LOOP
    EXECUTE format('DEALLOCATE %I', called);
  END LOOP;
  FOR called IN SELECT unnest(names) EXCEPT SELECT unnest(ready) LOOP
    EXECUTE format('PREPARE %I AS %s', called, CASE WHEN levada.statement_named(called) IS NULL THEN levada.expect('lost')
      ELSE levada.statement_named(called) END);
  END LOOP;
END $$;

-- look_at_commit is finish_at_commit for a backend, whose commit already has a trigger that insists on being the last. Postgres
-- runs the query of a cursor WITH HOLD after all deferred triggers, and an error of that query undoes the transaction.
-- The statements have the caller's identity, whichever the transaction commits in.
CREATE OR REPLACE FUNCTION levada.look_at_commit(statements text[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_cursors WHERE name = 'levada_look') THEN -- an earlier transaction's
    EXECUTE 'CLOSE levada_look';
  END IF;
  EXECUTE format('DECLARE levada_look NO SCROLL CURSOR WITH HOLD FOR SELECT levada.run_each(%L)', levada.becoming() || statements);
END $$;

-- run_each is volatile, so each statement sees the latest commits.
CREATE OR REPLACE FUNCTION levada.run_each(statements text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  FOREACH statement IN ARRAY statements LOOP
    EXECUTE statement;
  END LOOP;
END $$;
