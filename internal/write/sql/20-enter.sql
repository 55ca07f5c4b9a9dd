-- expect ends the transaction unless the verdict lets the write go on. That is what allows a node to send a whole
-- write without waiting for any answer.
CREATE OR REPLACE FUNCTION levada.expect(verdict text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF verdict OPERATOR(pg_catalog.=) ANY('{ok,unchecked,likely}'::pg_catalog.text[]) THEN
    RETURN verdict;
  END IF;
  RAISE EXCEPTION USING ERRCODE = '{{verdict_state}}', MESSAGE = pg_catalog.textcat('levada: ', verdict);
END $$;

-- expect_first is expect for a statement that comes before the app's search path is set. Postgres plans a function's
-- expressions again whenever it runs in another path, which for one function would be twice in each transaction.
CREATE OR REPLACE FUNCTION levada.expect_first(verdict text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN CASE WHEN verdict OPERATOR(pg_catalog.=) 'ok' THEN verdict ELSE levada.expect(verdict) END;
END $$;

-- path_of returns the search path that a role has in this database, without the schema levada, and without
-- pg_catalog, which so comes first. The session's usual path
-- comes first if it was set for Levada's own role, since the app may run as another role than its tables' owner.
CREATE OR REPLACE FUNCTION levada.path_of(who regrole, usual text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  me   CONSTANT oid := to_regrole(quote_ident(session_user));
  path CONSTANT text := coalesce((
    SELECT CASE WHEN setrole <> me THEN substr(setting, length('search_path=') + 1) END
    FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE setrole IN (me, who) AND starts_with(setting, 'search_path=')
      AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    ORDER BY setrole <> me, setdatabase = 0 LIMIT 1), usual);
BEGIN
  RETURN (
    SELECT coalesce(string_agg(name, ', ' ORDER BY place), '')
    FROM regexp_matches(path, '(?:"[^"]*")+|[^,[:space:]]+', 'g') WITH ORDINALITY AS parts (part, place),
      LATERAL (SELECT CASE WHEN part[1] IN ('"$user"', '$user') THEN who::text ELSE part[1] END) AS named (name)
    WHERE name NOT IN ('levada', '"levada"', 'pg_catalog', '"pg_catalog"'));
END $$;

-- enter ends the transaction if the first of the tables has other types than the node knows, or if policies would hide
-- rows of any of them. Its lock keeps the types as they are. It leaves the search path as that table's owner has it.
CREATE OR REPLACE FUNCTION levada.enter(tables jsonb, types jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  usual   text;
  written regclass;
BEGIN
  SET LOCAL search_path TO DEFAULT;
  usual := pg_catalog.current_setting('search_path');
  SET LOCAL search_path = pg_catalog, pg_temp;
  EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', (tables->>0)::regclass);
  written := (tables->>0)::regclass;
  IF EXISTS (SELECT FROM jsonb_array_elements_text(tables) name WHERE row_security_active(name)) THEN
    PERFORM levada.expect('row_security');
  END IF;
  -- A value that was meant for one built-in type can pass for another, and be rounded. Any other mismatch is an error.
  -- Built-in types have ids below 10000. The listed changes keep the meaning of every value.
  -- A domain goes by the name of its base type, and an array by "_" and the name of its element.
  IF EXISTS (
    WITH RECURSIVE typed (known, type, prefix) AS (
      SELECT types->>attname, atttypid, '' FROM pg_attribute WHERE attrelid = written AND attnum > 0 AND types ? attname
      UNION ALL
      SELECT known, CASE typbasetype WHEN 0 THEN typelem ELSE typbasetype END, prefix || CASE typbasetype WHEN 0 THEN '_' ELSE '' END
      FROM typed, LATERAL (SELECT typname, typbasetype, typelem FROM pg_type WHERE oid = type LIMIT 1) AS t
      WHERE type >= 10000 AND prefix || typname <> known)
    SELECT FROM typed, LATERAL (SELECT (SELECT prefix || typname FROM pg_type WHERE oid = type)) AS now (name)
    WHERE type < 10000 AND name <> known AND (known, name) NOT IN (
      ('text', 'varchar'), ('varchar', 'text'), ('int8', 'int4'), ('int8', 'int2')))
  THEN
    PERFORM levada.expect('retyped');
  END IF;
  PERFORM set_config('search_path', levada.path_of((SELECT relowner FROM pg_class WHERE oid = written), usual), true);
END $$;

-- Only the nodes of 0.1.0 call hold_columns.
-- It fails if one of some tables was replaced or lacks a column, and its locks keep them as they are. In the app's path,
-- Postgres would take r.title for title(r) once that column is gone, whoever has made such a function.
-- A WITH query that nobody reads is parsed but not planned. To plan it could need the app's path, for an index's function.
CREATE OR REPLACE FUNCTION levada.hold_columns(tables jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  probe  text;
  locked regclass;
BEGIN
  FOR probe, locked IN
    SELECT format('WITH unread AS (SELECT %s FROM ONLY %s "levada probe") SELECT', string_agg(quote_ident(name), ', '), key::regclass),
      key::regclass
    FROM jsonb_each(tables), jsonb_array_elements_text(value) AS columns (name) GROUP BY key
  LOOP
    EXECUTE probe;
    PERFORM levada.expect_sealed(locked);
  END LOOP;
END $$;

-- path_once is enter for a statement that is prepared. It returns the search path, and claims to be immutable so that only
-- the planner calls it. Postgres plans a statement again after any change of the tables that it names, once it has their locks.
CREATE OR REPLACE FUNCTION levada.path_once(tables jsonb, types jsonb) RETURNS text
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM levada.enter(tables, types);
  RETURN pg_catalog.current_setting('search_path');
END $$;
-- expect_numbers ends the transaction if one of these names has passed to another column. It is volatile, and so has a new
-- snapshot. A prepared statement's own is from before it waited for a migration's lock.
CREATE OR REPLACE FUNCTION levada.expect_numbers(written regclass, numbers jsonb) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN levada.expect(CASE WHEN EXISTS (
    SELECT FROM pg_attribute WHERE attrelid = written AND attnum <> (numbers->>attname)::int) THEN 'renamed' ELSE 'ok' END);
END $$;

-- numbers_once is to that as path_once is to enter.
CREATE OR REPLACE FUNCTION levada.numbers_once(written regclass, numbers jsonb) RETURNS text
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN levada.expect_numbers(written, numbers);
END $$;

-- expect_labels ends the transaction unless an enum has just the labels that the node knows. No node knows an illegible one.
CREATE OR REPLACE FUNCTION levada.expect_labels(known jsonb, present text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF pg_catalog.to_jsonb(present::pg_catalog.text[]) OPERATOR(pg_catalog.=) known THEN
    RETURN 'ok';
  END IF;
  RETURN levada.expect(CASE WHEN known OPERATOR(pg_catalog.=) pg_catalog.to_jsonb(ARRAY(
    SELECT label FROM pg_catalog.unnest(present::pg_catalog.text[]) label WHERE levada.legible(label))) THEN 'ok' ELSE 'relabelled' END);
END $$;
