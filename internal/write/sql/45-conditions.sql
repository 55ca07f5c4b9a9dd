-- The notes by which conditions are judged; sqlgen/condition.go has the rule. To lose a note can only reject a write.

-- The names of a user's saved writes, by their run. The ledger soon forgets a write's outcome, and knows no retry.
CREATE TABLE IF NOT EXISTS levada.saved (
  owner text COLLATE "C", run text COLLATE "C", numbers int8multirange NOT NULL, touched timestamptz NOT NULL,
  PRIMARY KEY (owner, run));

-- note_saved is part of a claim, so it commits with the writes. Each of the names is [OWNER, RUN, FIRST, LAST].
CREATE OR REPLACE FUNCTION levada.note_saved(names jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  whose text;
  maker text;
  more  int8multirange;
  bytes int;
BEGIN
  FOR i IN 0..jsonb_array_length(names) - 1 LOOP
    whose := names->i->>0;
    maker := names->i->>1;
    more := int8multirange(int8range((names->i->2)::bigint, (names->i->3)::bigint, '[]'));
    UPDATE levada.saved SET numbers = numbers + more, touched = now() WHERE owner = whose AND run = maker
    RETURNING pg_column_size(numbers + more) INTO bytes;
    IF NOT FOUND THEN
      INSERT INTO levada.saved AS s VALUES (whose, maker, more, now())
      ON CONFLICT (owner, run) DO UPDATE SET numbers = s.numbers + more;
      IF hashtext(maker) % 16 = 0 THEN -- it reads all of the user's runs
        DELETE FROM levada.saved WHERE owner = whose AND run = ANY(ARRAY(
          SELECT run FROM levada.saved WHERE owner = whose AND run = ANY(ARRAY(
            SELECT run FROM levada.saved WHERE owner = whose ORDER BY touched DESC OFFSET {{most_saved_runs}}))
          FOR UPDATE SKIP LOCKED));
      END IF;
    ELSIF bytes > 32 * {{most_saved_ranges}} THEN -- each write that was not saved leaves a gap
      UPDATE levada.saved SET numbers = more + (
        SELECT range_agg(r) FROM (SELECT r FROM unnest(numbers) r ORDER BY 1 DESC LIMIT {{most_saved_ranges}}) latest)
      WHERE owner = whose AND run = maker;
    END IF;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION levada.were_saved(whose text, names text[]) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN NOT EXISTS (SELECT FROM unnest(names) name WHERE (
    SELECT numbers @> split_part(name, '.', 2)::bigint FROM levada.saved WHERE owner = whose AND run = split_part(name, '.', 1))
    IS NOT TRUE);
END $$;

-- A trail says how one user's latest writes have led to those of a row's values that triggers made. "cells" has, by column number,
-- {"value": HASH, "steps": [[NAME, HASH], ...]}: the value that they left, and in their order each write with the value that it
-- found. A write that made the row, stored its own value or was led there by its condition has null there, and is the first.
-- A step ends with true if its write gave a value that was not stored: the device showed that, and not what any step had found.
-- Under "" it has the latest writes that name others on the trail, each as [NAME, [NAME, ...]]. "lsn" is the latest write's.
CREATE TABLE IF NOT EXISTS levada.trail (
  id bytea PRIMARY KEY, owner text NOT NULL, cells jsonb NOT NULL, lsn bigint NOT NULL, touched timestamptz NOT NULL);

CREATE OR REPLACE FUNCTION levada.row_hash(name text) RETURNS bytea LANGUAGE sql STABLE
RETURN substr(sha256(convert_to(name, 'UTF8')), 1, 16);
CREATE OR REPLACE FUNCTION levada.value_hash(value text) RETURNS int8 LANGUAGE sql IMMUTABLE
RETURN hashtextextended(quote_nullable(value) COLLATE "C", 0);
CREATE OR REPLACE FUNCTION levada.present_lsn() RETURNS int8 LANGUAGE sql RETURN pg_current_wal_insert_lsn() - '0/0';

CREATE OR REPLACE FUNCTION levada.cell_names(row_name text, columns text[]) RETURNS text[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  relation CONSTANT oid := (row_name::text[])[1];
BEGIN
  RETURN ARRAY(SELECT (SELECT attnum::text FROM pg_attribute WHERE attrelid = relation AND attname = one::name)
    FROM unnest(columns) WITH ORDINALITY AS c (one, place) ORDER BY place);
END $$;

-- Whoever names a write no longer names those beneath it, so it stands for them. A form may still name those alone.
-- with_heir notes that in a trail's cells. The oldest such write then takes the place of those for which it stood.
CREATE OR REPLACE FUNCTION levada.with_heir(cells jsonb, name text, beneath text[]) RETURNS jsonb
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  heirs  jsonb := coalesce(cells->'', '[]');
  oldest jsonb := heirs->0;
  known  jsonb;
  named  jsonb;
BEGIN
  cells := cells - '';
  known := jsonb_path_query_array(cells, 'strict $.*.steps[*][0] ? (@ != $name)', jsonb_build_object('name', name));
  IF known = '[]' THEN
    RETURN cells;
  END IF;
  known := known || jsonb_path_query_array(heirs, 'strict $[*][0]');
  named := (SELECT jsonb_agg(one) FROM unnest(beneath) one WHERE known ? one);
  IF named IS NOT NULL AND heirs->-1 IS DISTINCT FROM jsonb_build_array(name, named) THEN
    heirs := heirs || jsonb_build_array(jsonb_build_array(name, named));
  END IF;
  IF jsonb_array_length(heirs) > {{most_steps}} THEN
    heirs := heirs - 0;
    cells := (
      SELECT jsonb_object_agg(key, jsonb_set(value, '{steps}', (
        SELECT jsonb_agg(CASE WHEN oldest->1 ? (step->>0) THEN jsonb_set(step, '{0}', oldest->0) ELSE step END ORDER BY place)
        FROM jsonb_array_elements(value->'steps') WITH ORDINALITY AS s (step, place))))
      FROM jsonb_each(cells));
  END IF;
  RETURN CASE WHEN heirs = '[]' THEN cells ELSE cells || jsonb_build_object('', heirs) END;
END $$;

-- leave_trail follows a write, whose transaction has the row's lock. It takes hashes by column: of what the write has given or
-- expected, of what it has found, and of what is stored. Any may be NULL. A write may call it several times for one row.
-- "seen" is the version of its basis.
CREATE OR REPLACE FUNCTION levada.leave_trail(row_name text, whose text, name text, beneath text[], seen bigint,
  expected boolean, columns text[], given int8[], earlier int8[], stored int8[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  row_id  CONSTANT bytea := levada.row_hash(row_name || whose);
  was     jsonb;
  at      bigint;
  next    jsonb;
  cell    jsonb;
  steps   jsonb;
  own     int8;
  guessed boolean;
  added   jsonb;
  initial int8;
BEGIN
  SELECT cells, lsn INTO was, at FROM levada.trail WHERE id = row_id;
  next := coalesce(was, '{}');
  columns := levada.cell_names(row_name, columns);
  FOR i IN 1..cardinality(columns) LOOP
    -- A trigger that stores another value may have thrown the given one away, and built on another user's change.
    guessed := (given[i] <> stored[i] AND cardinality(earlier) > 0) IS TRUE;
    own := CASE WHEN NOT guessed THEN given[i] END;
    initial := coalesce(own, earlier[i]);
    CONTINUE WHEN (initial <> stored[i] OR own = stored[i] AND (expected OR next ? columns[i]) OR guessed) IS NOT TRUE;
    added := jsonb_build_array(jsonb_build_array(name, coalesce(initial, 0)) || CASE WHEN guessed THEN '[true]' ELSE '[]' END::jsonb);
    cell := next->columns[i];
    IF own IS NOT NULL THEN
      steps := jsonb_build_array(jsonb_build_array(name, NULL));
    ELSIF (cell->'value')::int8 = initial THEN
      -- A device that has seen the last step shows none of them as pending. The few that stay are for other tabs and retries.
      steps := jsonb_path_query_array(cell->'steps', '$[last - $more to last]',
        jsonb_build_object('more', CASE WHEN at <= seen THEN 2 ELSE {{most_steps}} - 2 END))
        || added;
    ELSIF (cell->'value')::int8 = stored[i] AND cell->'steps'->-1->>0 = name THEN
      CONTINUE WHEN NOT guessed;
      steps := jsonb_set(cell->'steps', '{-1,2}', 'true');
    ELSE
      steps := added;
    END IF;
    next := next || jsonb_build_object(columns[i], jsonb_build_object('value', stored[i], 'steps', steps));
  END LOOP;
  IF was IS NOT NULL AND cardinality(beneath) > 0 THEN
    next := levada.with_heir(next, name, beneath);
  END IF;
  IF next <> was THEN
    UPDATE levada.trail SET cells = next, lsn = levada.present_lsn(), touched = now() WHERE id = row_id;
  ELSIF was IS NULL AND next <> '{}' THEN
    INSERT INTO levada.trail VALUES (row_id, whose, next, levada.present_lsn(), now())
    ON CONFLICT (id) DO UPDATE SET (owner, cells, lsn, touched) = (whose, next, excluded.lsn, now());
  END IF;
END $$;

-- leads_to says whether only the named writes have taken a cell from the value that a device showed to the stored one, or from
-- the confirmed value that lay beneath them there.
DROP FUNCTION IF EXISTS levada.leads_to(text, text, text[], text, int8, int8);
CREATE OR REPLACE FUNCTION levada.leads_to(row_name text, whose text, beneath text[], of_column text, shown int8, stored int8,
  confirmed int8 DEFAULT NULL)
RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  steps   jsonb;
  heirs   jsonb;
  named   jsonb := to_jsonb(beneath);
  guessed boolean := false;
BEGIN
  of_column := (levada.cell_names(row_name, ARRAY[of_column]))[1];
  SELECT cells->of_column->'steps', cells->'' INTO steps, heirs FROM levada.trail
  WHERE id = levada.row_hash(row_name || whose) AND (cells->of_column->'value')::int8 = stored;
  FOR i IN REVERSE coalesce(jsonb_array_length(heirs), 0) - 1..0 LOOP
    IF named ? (heirs->i->>0) THEN
      named := named || (heirs->i->1);
    END IF;
  END LOOP;
  FOR i IN REVERSE coalesce(jsonb_array_length(steps), 0) - 1..0 LOOP
    EXIT WHEN (named ? (steps->i->>0)) IS NOT TRUE;
    guessed := guessed OR steps->i->2 IS NOT NULL;
    IF steps->i->>1 IS NULL OR NOT guessed AND (steps->i->>1)::int8 = shown OR (steps->i->>1)::int8 = confirmed THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

-- run_deferred has the app's deferred triggers run before a write leaves its trails.
CREATE OR REPLACE FUNCTION levada.run_deferred(patient boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF patient THEN
    SET LOCAL lock_timeout TO DEFAULT; -- as in levada.finish
  END IF;
  SET CONSTRAINTS ALL IMMEDIATE;
END $$;

-- The rows and the contents of the rejected writes that had no name; see sqlgen/nameless.go.
CREATE TABLE IF NOT EXISTS levada.unsaved (id bytea PRIMARY KEY, lsn bigint NOT NULL, touched timestamptz NOT NULL);

CREATE OR REPLACE FUNCTION levada.note_unsaved(ids bytea[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO levada.unsaved SELECT DISTINCT unnest(ids), 0, now() ORDER BY 1 ON CONFLICT DO NOTHING;
  UPDATE levada.unsaved SET lsn = levada.present_lsn(), touched = now() WHERE id = ANY(ids);
END $$;

-- unsaved_since disregards a note from beyond the end of the log, which a restore has brought from another server.
CREATE OR REPLACE FUNCTION levada.unsaved_since(what bytea, seen bigint) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  RETURN EXISTS (SELECT FROM levada.unsaved WHERE id = what AND lsn > seen AND lsn <= levada.present_lsn());
END $$;

-- pending_of_run returns the writes of some runs on a row's trail, if a device at a version has yet to see the last of them.
DROP FUNCTION IF EXISTS levada.pending_of_run(text, text, bigint, bytea);
CREATE OR REPLACE FUNCTION levada.pending_of_run(row_name text, whose text, runs text[], seen bigint, contents bytea) RETURNS text[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT name #>> '{}' FROM levada.trail, jsonb_path_query(cells - '', 'strict $.*.steps[*][0]') name
    WHERE id = levada.row_hash(row_name || whose) AND lsn > seen AND split_part(name #>> '{}', '.', 1) = ANY(runs)
      AND NOT levada.unsaved_since(contents, 0));
END $$;

-- A node of installation 42 calls these while others are upgraded. With them it compares only values.
CREATE OR REPLACE FUNCTION levada.may_show(name text, value text) RETURNS boolean LANGUAGE sql STABLE RETURN false;
CREATE OR REPLACE FUNCTION levada.review_cell(name text, writer xid) RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
CREATE OR REPLACE FUNCTION levada.note_cell(name text, writer xid, on_device text, stored text, given boolean) RETURNS void
LANGUAGE plpgsql AS 'BEGIN END';

-- Nothing reads the table, so it may stay if a pg_dump has its lock.
DO $$
DECLARE
  patience CONSTANT text := current_setting('lock_timeout');
BEGIN
  SET LOCAL lock_timeout = '200ms';
  DROP TABLE IF EXISTS levada.own_cell;
  PERFORM set_config('lock_timeout', patience, true);
EXCEPTION WHEN lock_not_available THEN
  NULL;
END $$;
DROP FUNCTION IF EXISTS levada.cell_hash(text);
