-- magnitude rounds a length down to a power of two. One that is too long for any write stays so.
CREATE OR REPLACE FUNCTION levada.magnitude(bytes bigint) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN CASE WHEN bytes > {{most_written}} THEN bytes ELSE 1::bigint << floor(ln(bytes::float8 + 0.5) / ln(2::float8))::int END;

-- add_weight counts a written row, and ends the transaction once its rows are too large together.
CREATE OR REPLACE FUNCTION levada.add_weight(bytes bigint) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  total CONSTANT bigint := bytes + coalesce(nullif(current_setting('levada.written', true), ''), '0')::bigint;
BEGIN
  IF total > {{most_written}} OR bytes >= nullif(current_setting('levada.longest_row', true), '')::bigint THEN
    PERFORM levada.expect('too_large');
  END IF;
  RETURN set_config('levada.written', total::text, true);
END $$;

-- A message cannot hold enough operations for the small rows to matter.
CREATE OR REPLACE FUNCTION levada.weigh(bytes bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF bytes OPERATOR(pg_catalog.>=) 256 THEN
    bytes := levada.add_weight(bytes);
  END IF;
END $$;

-- rely notes, until the transaction ends, a row for which the write's nth rule has held. relied returns those rows.
-- Adding to a setting copies it, and a session never forgets a setting's name. So the notes fill pages that grow in size.
CREATE OR REPLACE FUNCTION levada.rely(n text, packed jsonb) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  page  CONSTANT int := coalesce(nullif(current_setting('levada.page_' || n, true), ''), '1');
  name  CONSTANT text := 'levada.relied_' || n || '_' || page;
  noted CONSTANT text := coalesce(current_setting(name, true), '');
  line  CONSTANT text := E'\n' || packed::text;
BEGIN
  IF strpos(noted, line) = 0 THEN
    PERFORM set_config(name, noted || line, true);
    IF octet_length(noted) > 2048 * page THEN
      PERFORM set_config('levada.page_' || n, (page + 1)::text, true);
    END IF;
  END IF;
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION levada.relied(n text) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN QUERY SELECT line::jsonb
  FROM generate_series(1, coalesce(nullif(current_setting('levada.page_' || n, true), ''), '1')::int) page,
    string_to_table(current_setting('levada.relied_' || n || '_' || page, true), E'\n') line WHERE line <> '';
END $$;

-- take_turn makes writes that may take away each other's rights commit one at a time, so that the later one sees the
-- earlier. The key spells "levafin".
CREATE OR REPLACE FUNCTION levada.take_turn(revokes boolean) RETURNS void LANGUAGE sql
RETURN CASE WHEN revokes THEN pg_advisory_xact_lock(x'6c65766166696e'::bigint) END;

-- becoming returns the statement that takes an identity until the transaction ends, by default the present one.
CREATE OR REPLACE FUNCTION levada.becoming(login text = current_setting('session_authorization'), who text = current_setting('role'))
RETURNS text LANGUAGE sql STABLE
RETURN format('SELECT pg_catalog.set_config(''session_authorization'', %L, true), pg_catalog.set_config(''role'', %L, true)', login, who);

-- finish does now what the commit would do. It keeps its caller's search path, for the triggers. It can fail where the
-- commit would not: here each statement of a deferred trigger is checked at once, and there at the end.
-- A backend notes in two settings the identity in which its mutator commits. The triggers get that one.
CREATE OR REPLACE FUNCTION levada.finish(revokes boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  back text;
BEGIN
  IF pg_catalog.current_setting('levada.mutating', true) IS DISTINCT FROM 'on' THEN -- a backend's default may be no limit
    SET LOCAL lock_timeout TO DEFAULT;
  ELSIF pg_catalog.current_setting('levada.login', true) <> '' THEN
    back := nullif(levada.becoming(), levada.becoming(pg_catalog.current_setting('levada.login'), pg_catalog.current_setting('levada.role')));
  END IF;
  IF back IS NOT NULL THEN
    EXECUTE levada.becoming(pg_catalog.current_setting('levada.login'), pg_catalog.current_setting('levada.role'));
  END IF;
  SET CONSTRAINTS ALL IMMEDIATE;
  IF back IS NOT NULL THEN
    EXECUTE back;
  END IF;
  PERFORM levada.take_turn(revokes);
END $$;

-- finish_at_commit has the commit run some statements after all the app's deferred triggers. A row of levada.finishing
-- that is queued puts a trigger of ours at the end of the commit's queue. No row outlives its transaction.
CREATE UNLOGGED TABLE IF NOT EXISTS levada.finishing (queued boolean NOT NULL);

CREATE OR REPLACE FUNCTION levada.finish_at_commit(statements text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL lock_timeout TO DEFAULT;
  PERFORM pg_catalog.set_config('levada.last_statements', statements::text, true);
  SET CONSTRAINTS levada.in_turn DEFERRED;
  INSERT INTO levada.finishing VALUES (true);
END $$;

-- others_wrote says whether any command has written between the latest queued row and now. Only such a command can have
-- queued another trigger behind that row's.
CREATE OR REPLACE FUNCTION levada.others_wrote() RETURNS boolean LANGUAGE sql
BEGIN ATOMIC
  INSERT INTO levada.finishing VALUES (false)
  RETURNING cmin::text::int8 <> 1 + (SELECT max(f.cmin::text::int8) FROM levada.finishing f WHERE f.queued);
END;

CREATE OR REPLACE FUNCTION levada.finish_if_last() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  statements CONSTANT text[] := pg_catalog.current_setting('levada.last_statements');
BEGIN
  IF levada.others_wrote() THEN
    PERFORM levada.finish_at_commit(statements);
    RETURN NULL;
  END IF;
  DELETE FROM levada.finishing;
  PERFORM levada.run_each(statements);
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'levada.finishing'::regclass) THEN
    CREATE CONSTRAINT TRIGGER in_turn AFTER INSERT ON levada.finishing INITIALLY DEFERRED
      FOR EACH ROW WHEN (NEW.queued) EXECUTE FUNCTION levada.finish_if_last();
    ALTER TABLE levada.finishing ENABLE ALWAYS TRIGGER in_turn;
  END IF;
END $$;

-- Earlier builds made these. A table's lock would wait behind a pg_dump.
DO $$
BEGIN
  IF coalesce(to_regclass('levada.testimony'), to_regclass('levada.turn')) IS NOT NULL THEN
    SET LOCAL lock_timeout = '200ms';
    DROP TABLE IF EXISTS levada.testimony, levada.turn;
  END IF;
END $$;
DROP FUNCTION IF EXISTS levada.testify(uuid, text), levada.await_witness(jsonb, interval), levada.lock_bans(text[]),
  levada.expect_readable(text[]), levada.changes(text[], boolean), levada.family(text[]),
  levada.mark_turn(int), levada.repeat_turn(), levada.begin_turn(), levada.anyone_may_set(text);

-- in_progress says whether the transaction with an id is under way. SQL cannot ask which id is next, and an id that is
-- yet to be given is an error.
CREATE OR REPLACE FUNCTION levada.in_progress(id xid8) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN pg_xact_status(id) = 'in progress';
EXCEPTION WHEN invalid_parameter_value THEN
  RETURN false;
END $$;

-- own says whether this transaction wrote a row that it can see. Only then can that row's writer still be in progress.
-- A frozen row keeps its writer's id, which after a wraparound may seem to be a future one, or be this one's. Where a
-- wrong yes would do harm, ask was_there as well.
-- It is stable because Postgres makes no join of a subquery that calls a volatile function.
CREATE OR REPLACE FUNCTION levada.own(writer xid) RETURNS boolean LANGUAGE sql STABLE
RETURN CASE WHEN age(writer) BETWEEN -10000000 AND 0
  THEN levada.in_progress((pg_current_xact_id()::text::int8 - age(writer))::text::xid8) ELSE false END;

-- look_back keeps the present snapshot until the transaction ends, in a cursor whose every row is the answer to a
-- question of was_there. The cursor reads no table by itself, so it is in the way of no trigger's TRUNCATE.
CREATE OR REPLACE FUNCTION levada.look_back() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  answers refcursor := 'levada answers';
BEGIN
  OPEN answers NO SCROLL FOR SELECT levada.answer() FROM (SELECT generate_series(1, 1::int8 << 62)) endless;
END $$;

-- answer is stable, and so reads in the snapshot of that cursor. It and was_there keep the app's path, which may be needed
-- to plan the question, so they name the schema of every function and operator.
CREATE OR REPLACE FUNCTION levada.answer() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  found_row boolean;
BEGIN
  EXECUTE pg_catalog.current_setting('levada.question') INTO found_row;
  RETURN found_row;
END $$;

-- was_there says whether a version of a row was visible at look_back. That tells a frozen row from the transaction's own.
CREATE OR REPLACE FUNCTION levada.was_there(target regclass, part oid, place tid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  answers   refcursor := 'levada answers';
  found_row boolean;
BEGIN
  PERFORM pg_catalog.set_config('levada.question', pg_catalog.format(
    'SELECT EXISTS (SELECT FROM %s WHERE tableoid OPERATOR(pg_catalog.=) %s AND ctid OPERATOR(pg_catalog.=) %L)',
    target, part, place), true);
  FETCH answers INTO found_row;
  RETURN found_row;
END $$;

-- concurrent says whether a transaction may have changed a version that the statement's snapshot shows: it is under way,
-- or has committed since. The snapshot does not list subtransactions, each of which commits with a parent that has a lower id.
CREATE OR REPLACE FUNCTION levada.concurrent(changer xid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  id    CONSTANT int8 := pg_current_xact_id()::text::int8 - age(changer);
  shown CONSTANT pg_snapshot := pg_current_snapshot();
BEGIN
  IF id < pg_snapshot_xmin(shown)::text::int8 THEN
    RETURN false;
  END IF;
  RETURN CASE pg_xact_status(id::text::xid8)
    WHEN 'in progress' THEN true
    WHEN 'committed' THEN id >= pg_snapshot_xmax(shown)::text::int8 OR EXISTS (
      SELECT FROM pg_snapshot_xip(shown) parent WHERE parent::text::int8 <= id AND pg_xact_status(parent) = 'committed')
    ELSE false END;
EXCEPTION WHEN invalid_parameter_value THEN
  RETURN false;
END $$;

-- changed_here says whether this transaction has certainly updated or deleted a version of a row that it could not lock,
-- given that version's xmax. If others had locked the row as well, that is the id of a multixact, which SQL cannot tell
-- from a transaction's. So it is read as both, and each reading that is possible must name this transaction.
CREATE OR REPLACE FUNCTION levada.changed_here(changer xid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  member xid;
BEGIN
  BEGIN
    SELECT xid INTO member FROM pg_get_multixact_members(changer) WHERE mode IN ('nokeyupd', 'upd');
  EXCEPTION WHEN OTHERS THEN
    NULL; -- there is no such multixact
  END;
  RETURN (SELECT coalesce(bool_and(levada.own(id)), false) FROM unnest(ARRAY[changer, member]) id WHERE levada.concurrent(id));
END $$;
