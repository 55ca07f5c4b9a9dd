-- Levada's sessions have only pg_catalog in their search path, and so do the functions that an app's backend calls. From
-- levada.enter on, a write has the app's path. A function that is called then sets its own, or has a body that is bound here.
-- A body is read in its caller's session, which may lack standard_conforming_strings, so a backslash needs an E'' string.

-- A client id that was issued before the horizon may have had a row that was collected, so it may not start one. The
-- horizon only moves forward, and before any row is deleted; so nodes need not agree on how long rows are kept.
CREATE TABLE IF NOT EXISTS levada.horizon (one boolean PRIMARY KEY DEFAULT true CHECK (one), at timestamptz NOT NULL);
INSERT INTO levada.horizon (at) VALUES (now() - interval '{{longest_days}} days') ON CONFLICT DO NOTHING;

-- The same for each user who has had more clients than the ledger keeps for one.
CREATE TABLE IF NOT EXISTS levada.user_horizon (owner text PRIMARY KEY, at timestamptz NOT NULL);

-- forgotten says whether a client id that has no row may once have had one.
CREATE OR REPLACE FUNCTION levada.forgotten(issued bigint, whose text) RETURNS boolean LANGUAGE sql STABLE
RETURN to_timestamp(issued) < (SELECT at FROM levada.horizon)
    OR EXISTS (SELECT FROM levada.user_horizon WHERE owner = whose AND to_timestamp(issued) <= at);

-- What the temporary ids of a client's latest writes stand for, since a device may have no room to store that. A row is
-- committed with its write, so it counts while the same ledger has that write.
CREATE TABLE IF NOT EXISTS levada.made (
  client text, write bigint, ledger bigint NOT NULL, block bigint NOT NULL, ids jsonb NOT NULL, PRIMARY KEY (client, write));
DO $$
BEGIN
  IF to_regclass('levada.made_block') IS NULL THEN -- IF NOT EXISTS would wait for every write
    CREATE INDEX made_block ON levada.made (block);
  END IF;
END $$;

-- forget_ids leaves what a client can still ask for. A write that did not wait on the device had few others ahead of it.
CREATE OR REPLACE FUNCTION levada.forget_ids(who text, waited boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM levada.made WHERE client = who AND write <= (
    SELECT write FROM levada.made WHERE client = who ORDER BY write DESC
    OFFSET CASE WHEN waited THEN {{blocks_kept_queued}} ELSE {{blocks_kept}} END LIMIT 1);
END $$;

-- recall_ids returns the real ids of some of a user's blocks, by the temporary ones. The lock waits for commits that a
-- client has seen, and a query cannot yet. Its first key spells "levi".
CREATE OR REPLACE FUNCTION levada.recall_ids(whose text, blocks jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(x'6c657669'::int, hashtext(whose));
  RETURN (
    SELECT coalesce(jsonb_object_agg(key, value), '{}')
    FROM levada.made m JOIN levada.ledger l USING (client), jsonb_each(ids)
    WHERE block = ANY(ARRAY(SELECT jsonb_array_elements(blocks)::bigint))
      AND owner = whose AND write <= last AND m.ledger = levada.ledger_number());
END $$;

-- evict leaves a user with at most so many rows: the new client's, and those that were touched last. It waits for no
-- row, so a user has a few more for as long as its clients are in the middle of writes.
CREATE OR REPLACE FUNCTION levada.evict(whose text, most int, spared text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WITH gone AS (
    DELETE FROM levada.ledger WHERE client IN (
      SELECT client FROM levada.ledger WHERE client IN (
        SELECT client FROM levada.ledger WHERE owner = whose AND client <> spared ORDER BY touched DESC OFFSET most - 1)
      FOR UPDATE SKIP LOCKED)
    RETURNING client, touched),
  their_ids AS (DELETE FROM levada.made WHERE client = ANY(ARRAY(SELECT client FROM gone)))
  INSERT INTO levada.user_horizon AS h SELECT whose, max(touched) FROM gone HAVING count(*) > 0
  ON CONFLICT (owner) DO UPDATE SET at = greatest(h.at, excluded.at);
END $$;

DROP FUNCTION IF EXISTS levada.advance(text, bigint, bigint, bigint, jsonb);

-- The column "rejected" also lists the results of saved writes, under the code "saved". Entries that the client has
-- acknowledged are dropped, but the last leaves its id, under the code "restored". Otherwise a backup of the client's
-- storage, in which those writes are still pending, would take them for saved.
-- next_entries returns that column after a write, or NULL if the client must first acknowledge some.
CREATE OR REPLACE FUNCTION levada.next_entries(entries jsonb, settled bigint, rejection jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  known  jsonb;
  unseen jsonb;
BEGIN
  IF rejection IS NULL AND entries->1 IS NULL AND entries->0->>'code' = 'restored' AND entries->0->'message' IS NULL THEN
    RETURN entries;
  END IF;
  known := jsonb_build_object('settled', settled);
  unseen := jsonb_path_query_array(entries, '$[*] ? (@.id > $settled)', known);
  IF {{most_result_bytes}} / 2 <= octet_length(jsonb_path_query_array(unseen, '$[*] ? (@.code == "saved")')::text)
    OR rejection IS NOT NULL AND {{most_rejections}} <= jsonb_array_length(unseen)
  THEN
    RETURN NULL;
  ELSIF rejection IS NOT NULL
    AND {{most_message_bytes}} <= octet_length(jsonb_path_query_array(unseen, '$[*] ? (@.code != "saved")')::text)
  THEN
    rejection := rejection #- '{0,message}';
  END IF;
  known := jsonb_path_query_array(entries, '$[*] ? (@.id <= $settled).id', known)->-1; -- entries are in the order of their ids
  RETURN CASE WHEN known IS NULL THEN '[]' ELSE jsonb_build_array(jsonb_build_object('id', known, 'code', 'restored')) END
    || unseen || coalesce(rejection, '[]');
END $$;

CREATE OR REPLACE FUNCTION levada.commit_durably() RETURNS text LANGUAGE sql
RETURN CASE WHEN current_setting('synchronous_commit') NOT IN ('on', 'remote_apply') THEN set_config('synchronous_commit', 'on', true) END;

-- advance claims the write ids from id to upto, for a success or, given a rejection, for that. It returns 'ok' or the reason
-- why not. A row is never touched before its id's time of issue, whatever the clocks say.
-- The UPDATE tests "last" under the row's lock, so of all who race for one id exactly one wins.
DROP FUNCTION IF EXISTS levada.advance(text, bigint, bigint, bigint, jsonb, text, int);
CREATE OR REPLACE FUNCTION levada.advance(
  who text, id bigint, upto bigint, settled bigint, issued bigint, rejection jsonb, whose text, most_rows int)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  reached bigint;
  expired boolean;
  unused  text; -- an assignment is evaluated with no executor, unlike PERFORM
BEGIN
  unused := levada.commit_durably();

  -- A client can have seen its last write settled before a query here sees it, and nothing below would wait for that
  -- commit. Its lock goes only once it is visible. The first key spells "leva".
  unused := pg_advisory_xact_lock(x'6c657661'::int, hashtext(who))::text;

  UPDATE levada.ledger
  SET last = upto, touched = greatest(touched, now()),
      rejected = CASE WHEN rejected = '[]' AND rejection IS NULL THEN rejected ELSE levada.next_entries(rejected, settled, rejection) END
  WHERE client = who AND last = id - 1 AND NOT retired
    AND (rejected = '[]' OR levada.next_entries(rejected, settled, rejection) IS NOT NULL);
  IF FOUND THEN
    RETURN 'ok';
  END IF;

  -- One statement, so that whoever misses a collected row sees the horizon that went before its deletion.
  SELECT levada.forgotten(issued, whose), (SELECT last FROM levada.ledger WHERE client = who) INTO expired, reached;
  IF id = 1 AND reached IS NULL AND NOT expired THEN
    INSERT INTO levada.ledger (client, last, rejected, touched, owner)
    VALUES (who, upto, '[]' || coalesce(rejection, '[]'::jsonb), greatest(to_timestamp(issued), now()), whose)
    ON CONFLICT DO NOTHING;
    IF FOUND THEN
      IF most_rows > 0 THEN
        PERFORM levada.evict(whose, most_rows, who);
      END IF;
      RETURN 'ok';
    END IF;
    SELECT last INTO reached FROM levada.ledger WHERE client = who;
  END IF;

  -- Under REPEATABLE READ the snapshot is older than the lock. Postgres fails this insert, as one to be tried again,
  -- if it meets a row that the snapshot does not show. Otherwise it is undone.
  IF id > coalesce(reached, 0) + 1 THEN
    BEGIN
      INSERT INTO levada.ledger (client, last) VALUES (who, 0) ON CONFLICT DO NOTHING;
      RAISE no_data_found;
    EXCEPTION WHEN no_data_found THEN
      NULL;
    END;
  END IF;

  RETURN CASE
    WHEN reached IS NULL AND expired THEN 'client_expired'
    WHEN id <= reached THEN 'repeat'
    WHEN settled > coalesce(reached, 0) OR (SELECT retired FROM levada.ledger WHERE client = who) THEN 'ledger_behind'
    WHEN id = reached + 1 THEN 'unacknowledged'
    ELSE 'write_gap'
  END;
END $$;

-- A write that has waited on a device can come again under another client id, if the device's storage is restored.
-- So it has an origin, "RUN.NUMBER": the run of the app that made it, and its place among that run's writes. This has the
-- last that was settled of each run. No row is ever deleted, so a device may stay away for any time.
CREATE TABLE IF NOT EXISTS levada.origin (owner text, run text COLLATE "C", last bigint NOT NULL, PRIMARY KEY (owner, run));

-- An earlier build had two more columns. Only that table is altered, since the lock would wait behind a pg_dump.
DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'levada.origin'::regclass AND attname = 'first') THEN
    SET LOCAL lock_timeout = '200ms';
    ALTER TABLE levada.origin DROP first, DROP began, ALTER run TYPE text COLLATE "C";
  END IF;
END $$;

-- Installations up to 26 deleted runs, and this has the greatest name that each user lost so. It no longer changes. A run up
-- to that name which has no row may have had one, so all its writes count as settled. None of those names began with "zz_".
CREATE TABLE IF NOT EXISTS levada.origin_horizon (owner text PRIMARY KEY, run text COLLATE "C" NOT NULL);
DROP FUNCTION IF EXISTS levada.evict_runs(text, int, text);

-- A token bucket for each user's new runs. It was empty at this time, and has been filling since.
CREATE TABLE IF NOT EXISTS levada.origin_pace (owner text PRIMARY KEY, emptied timestamptz NOT NULL);

-- admit_run says whether a run may send its writes now. A new one takes a token, of which the bucket holds a burst, and gains
-- one in each gap. Call it outside any write's transaction, since all of a user's devices share the row that it locks.
CREATE OR REPLACE FUNCTION levada.admit_run(whose text, maker text, burst int, gap interval) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  filled CONSTANT timestamptz := now() - burst * gap;
BEGIN
  IF EXISTS (SELECT FROM levada.origin WHERE owner = whose AND run = maker) THEN
    RETURN true;
  END IF;
  SET LOCAL synchronous_commit = off; -- a crash can only give the token back
  INSERT INTO levada.origin_pace AS p VALUES (whose, filled + gap)
  ON CONFLICT (owner) DO UPDATE SET emptied = least(greatest(p.emptied, filled) + gap, clock_timestamp())
  WHERE p.emptied + gap <= clock_timestamp() OR p.emptied > clock_timestamp(); -- or the clock was put back
  RETURN FOUND;
END $$;

-- advance_from is advance for a write that may have an origin. One that has been settled before can only be rejected.
-- It also claims so many more writes, of which those that have an origin are of the same run, and end at last_number.
DROP FUNCTION IF EXISTS levada.advance_from(text, text, bigint, bigint, bigint, jsonb, text, int);
CREATE OR REPLACE FUNCTION levada.advance_from(origin text, who text, id bigint, settled bigint, issued bigint, rejection jsonb,
  whose text, most_rows int, more int = 0, last_number bigint = 0)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  maker   CONSTANT text := split_part(origin, '.', 1);
  number  CONSTANT bigint := nullif(split_part(origin, '.', 2), '');
  reached bigint;
  verdict text;
BEGIN
  verdict := levada.expect_seal()::text;
  IF number IS NOT NULL THEN
    PERFORM pg_advisory_xact_lock(x'6c657661'::int, hashtext(who));
    PERFORM pg_advisory_xact_lock(x'6c65766f'::int, hashtext(whose || maker)); -- "levo"
    SELECT coalesce(
      (SELECT last FROM levada.origin WHERE owner = whose AND run = maker),
      (SELECT number FROM levada.origin_horizon WHERE owner = whose AND run >= maker AND NOT starts_with(maker, 'zz_')))
    INTO reached;
  END IF;
  IF number <= reached AND rejection IS NULL THEN
    RETURN 'restored';
  ELSIF number <= reached THEN
    rejection := jsonb_build_array(jsonb_build_object('id', id, 'code', 'restored', 'message', '{{restored_message}}'));
  END IF;
  verdict := levada.advance(who, id, id + more, settled, issued, rejection, whose, most_rows);
  IF verdict = 'ok' AND rejection IS NOT NULL THEN
    PERFORM levada.expect_tables(may_be_gone => true);
  END IF;
  IF verdict = 'ok' AND (id + more) % {{forget_ids_every}} <= more THEN
    PERFORM levada.forget_ids(who, number IS NOT NULL);
  END IF;
  origin := set_config('levada.origin', coalesce(origin, ''), true); -- for keep_result
  IF verdict = 'ok' AND number > coalesce(reached, 0) THEN
    INSERT INTO levada.origin (owner, run, last) VALUES (whose, maker, greatest(number, last_number))
    ON CONFLICT (owner, run) DO UPDATE SET last = excluded.last;
  END IF;
  RETURN verdict;
END $$;

-- advance_all claims the writes from ids to uptos of several clients, which have rows. None of them has an origin.
-- Since all wait for each other, the transaction soon gives up on a lock, a slow statement or a long row.
CREATE OR REPLACE FUNCTION levada.advance_all(whos text[], ids bigint[], uptos bigint[], settleds bigint[]) RETURNS text
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
  advanced int;
  unused   text;
BEGIN
  unused := concat(set_config('lock_timeout', '20ms', true), set_config('statement_timeout', '250ms', true),
    set_config('levada.longest_row', '{{longest_shared_row}}', true), levada.expect_seal(), levada.commit_durably());
  FOR i IN 1..cardinality(whos) LOOP
    unused := pg_advisory_xact_lock(x'6c657661'::int, hashtext(whos[i]))::text; -- as in advance
    IF uptos[i] % {{forget_ids_every}} <= uptos[i] - ids[i] THEN
      PERFORM levada.forget_ids(whos[i], false);
    END IF;
  END LOOP;
  UPDATE levada.ledger
  SET last = uptos[array_position(whos, client)], touched = greatest(touched, now()), rejected = CASE WHEN rejected = '[]'
    THEN rejected ELSE levada.next_entries(rejected, settleds[array_position(whos, client)], NULL) END
  WHERE client = ANY(whos) AND last = ids[array_position(whos, client)] - 1 AND NOT retired
    AND (rejected = '[]' OR levada.next_entries(rejected, settleds[array_position(whos, client)], NULL) IS NOT NULL);
  GET DIAGNOSTICS advanced = ROW_COUNT;
  RETURN CASE WHEN advanced = cardinality(whos) THEN 'ok' ELSE 'write_gap' END;
END $$;

-- retire ends a client id whose settled writes Postgres has lost, so that the client can send its pending writes again under
-- another: whoever still holds them under this one can no longer apply them. It returns what to tell the client.
CREATE OR REPLACE FUNCTION levada.retire(who text, settled bigint, issued bigint, whose text, most_rows int)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  reached bigint;
  ended   boolean;
BEGIN
  PERFORM pg_advisory_xact_lock(x'6c657661'::int, hashtext(who));
  SELECT last, retired INTO reached, ended FROM levada.ledger WHERE client = who FOR UPDATE;
  IF reached IS NULL AND levada.forgotten(issued, whose) THEN
    RETURN 'client_expired';
  ELSIF settled <= coalesce(reached, 0) THEN
    -- Whoever comes with a retired id and has lost nothing has an old state, whose writes may since have been sent again.
    RETURN CASE WHEN ended THEN 'client_expired' ELSE 'ok' END;
  END IF;
  INSERT INTO levada.ledger AS l (client, last, touched, owner, retired)
  VALUES (who, 0, greatest(to_timestamp(issued), now()), whose, true)
  ON CONFLICT (client) DO UPDATE SET retired = true, touched = greatest(l.touched, now()) WHERE NOT l.retired;
  IF reached IS NULL THEN
    PERFORM levada.evict(whose, most_rows, who);
  END IF;
  RETURN 'ledger_behind';
END $$;

-- expect ends the transaction unless the verdict lets the write go on. That is what allows a node to send a whole
-- write without waiting for any answer.
CREATE OR REPLACE FUNCTION levada.expect(verdict text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF verdict OPERATOR(pg_catalog.=) ANY('{ok,unchecked}'::pg_catalog.text[]) THEN
    RETURN verdict;
  END IF;
  RAISE EXCEPTION USING ERRCODE = '{{verdict_state}}', MESSAGE = pg_catalog.textcat('levada: ', verdict);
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

-- is_inert says whether a delete from a table, or else an insert or an update, runs none of the app's code and changes no
-- other table. The checks of foreign keys may run, unless they can be deferred. It is immutable as path_once is.
CREATE OR REPLACE FUNCTION levada.is_inert(target regclass, deletes boolean) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN NOT levada.is_active(target, deletes);
END $$;

-- It is volatile, so that it sees a migration for whose lock the statement has waited.
CREATE OR REPLACE FUNCTION levada.is_active(target regclass, deletes boolean) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT relkind <> 'r' OR relhassubclass OR relhasrules FROM pg_class WHERE oid = target)
    OR EXISTS (
      SELECT FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgrelid = target AND tgtype & CASE WHEN deletes THEN 8 ELSE 20 END <> 0
        AND (tgdeferrable OR NOT tgisinternal OR proname !~ '^RI_FKey_(check|noaction|restrict)_'))
    OR NOT deletes AND EXISTS (
      SELECT FROM pg_depend own, pg_depend calls JOIN pg_proc p ON p.oid = calls.refobjid
      WHERE (own.refclassid, own.refobjid) = ('pg_class'::regclass, target) AND (calls.classid, calls.objid) = (own.classid, own.objid)
        AND own.classid IN ('pg_attrdef'::regclass, 'pg_constraint'::regclass) AND calls.refclassid = 'pg_proc'::regclass
        AND provolatile <> 'i' AND prolang <> (SELECT oid FROM pg_language WHERE lanname = 'c'));
END $$;

-- next_write ends one write of a transaction, as a commit would, so that the next finds constraints and settings as in a new
-- transaction. What the rules have noted is kept, for so many of them. It fails where it could not undo everything.
CREATE OR REPLACE FUNCTION levada.next_write(rules int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  names   text[] := '{levada.immediate,levada.committing,levada.written,levada.ids,levada.snapshot,synchronous_commit}';
  kept    text[] := '{}';
  name    text;
  unused  text;
BEGIN
  IF levada.awaits_commit() THEN
    RAISE 'levada: a deferred trigger may count on a commit of its own';
  END IF;
  SET CONSTRAINTS ALL IMMEDIATE;
  SET LOCAL search_path = pg_catalog, pg_temp;
  RESET ROLE;
  IF pg_my_temp_schema() <> 0 THEN
    RAISE 'levada: a temporary table may have to end with its write';
  ELSIF coalesce(current_setting('levada.immediate', true), '') = '' THEN
    unused := set_config('levada.immediate', levada.initially_immediate(), true);
  END IF;
  SET CONSTRAINTS ALL DEFERRED;
  IF current_setting('levada.immediate') <> ' ' THEN
    EXECUTE 'SET CONSTRAINTS ' || current_setting('levada.immediate') || ' IMMEDIATE';
  END IF;
  FOR n IN 0..rules - 1 LOOP
    names := names || ('levada.page_' || n);
    FOR page IN 1..coalesce(nullif(current_setting('levada.page_' || n, true), ''), '1')::int LOOP
      names := names || ('levada.relied_' || n || '_' || page);
    END LOOP;
  END LOOP;
  FOREACH name IN ARRAY names LOOP
    kept := kept || current_setting(name, true);
  END LOOP;
  RESET ALL;
  SET search_path = pg_catalog, pg_temp;
  FOR i IN 1..cardinality(names) LOOP
    unused := CASE WHEN kept[i] <> '' THEN set_config(names[i], kept[i], true) END;
  END LOOP;
END $$;

-- awaits_commit says whether the transaction may have written a table on which the app has a deferrable trigger.
CREATE OR REPLACE FUNCTION levada.awaits_commit() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  tables pg_catalog.text := pg_catalog.current_setting('levada.committing', true);
  id     pg_catalog.oid;
BEGIN
  IF (tables OPERATOR(pg_catalog.<>) '') IS NOT TRUE THEN
    tables := pg_catalog.set_config('levada.committing', levada.deferring_tables()::pg_catalog.text, true);
  END IF;
  FOREACH id IN ARRAY tables::pg_catalog.oid[] LOOP
    IF levada.may_have_written(id) THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION levada.deferring_tables() RETURNS oid[] LANGUAGE sql
RETURN ARRAY(SELECT DISTINCT conrelid FROM pg_constraint WHERE contype = 't' AND condeferrable AND connamespace::regnamespace::text <> 'levada');

-- The counts may include those of the connection's last few transactions.
CREATE OR REPLACE FUNCTION levada.may_have_written(id oid) RETURNS boolean LANGUAGE sql
RETURN pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id) > 0
  OR NOT current_setting('track_counts')::boolean;

-- initially_immediate lists the constraints that could be deferred and at first are not, or returns a space. SET CONSTRAINTS
-- goes by names, which constraints can share.
CREATE OR REPLACE FUNCTION levada.initially_immediate() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  list   text;
  shared boolean;
BEGIN
  SELECT string_agg(format('%s.%I', connamespace::regnamespace, conname), ', '), bool_or(mixed) INTO list, shared FROM (
    SELECT connamespace, conname, bool_or(condeferred) AS mixed FROM pg_constraint
    WHERE condeferrable AND NOT pg_is_other_temp_schema(connamespace) GROUP BY 1, 2 HAVING NOT bool_and(condeferred)) named;
  IF shared THEN
    RAISE 'levada: a constraint that is deferred has the name of one that is not';
  END IF;
  RETURN coalesce(list, ' ');
END $$;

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
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT line::jsonb
  FROM generate_series(1, coalesce(nullif(current_setting('levada.page_' || n, true), ''), '1')::int) page,
    string_to_table(current_setting('levada.relied_' || n || '_' || page, true), E'\n') line WHERE line <> '';
END $$;

-- take_turn makes writes that may take away each other's rights commit one at a time, so that the later one sees the
-- earlier. The key spells "levafin".
CREATE OR REPLACE FUNCTION levada.take_turn(revokes boolean) RETURNS void LANGUAGE sql
RETURN CASE WHEN revokes THEN pg_advisory_xact_lock(x'6c65766166696e'::bigint) END;

-- finish does now what the commit would do. It keeps its caller's search path, for the triggers. It can fail where the
-- commit would not: here each statement of a deferred trigger is checked at once, and there at the end.
CREATE OR REPLACE FUNCTION levada.finish(revokes boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL lock_timeout TO DEFAULT;
  SET CONSTRAINTS ALL IMMEDIATE;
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
  statement  text;
BEGIN
  IF levada.others_wrote() THEN
    PERFORM levada.finish_at_commit(statements);
    RETURN NULL;
  END IF;
  DELETE FROM levada.finishing;
  FOREACH statement IN ARRAY statements LOOP
    EXECUTE statement;
  END LOOP;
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

-- An earlier build made these. The table's lock would wait behind a pg_dump.
DO $$
BEGIN
  IF to_regclass('levada.testimony') IS NOT NULL THEN
    SET LOCAL lock_timeout = '200ms';
    DROP TABLE levada.testimony;
  END IF;
END $$;
DROP FUNCTION IF EXISTS levada.testify(uuid, text), levada.await_witness(jsonb, interval), levada.lock_bans(text[]),
  levada.expect_readable(text[]), levada.changes(text[], boolean), levada.family(text[]);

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

-- use_path changes the search path once a statement's names are bound. It claims to be immutable so that the planner calls
-- it, since the planner also reads the bodies of the app's SQL functions, which may need that path.
CREATE OR REPLACE FUNCTION levada.use_path(path text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN pg_catalog.set_config('search_path', path, true) IS NOT NULL;
END $$;

-- text_of prints a value so that it reads back as the same, which the session's styles need not do: they may abbreviate a
-- time zone, or cut a float short. The app's triggers and defaults keep those styles.
CREATE OR REPLACE FUNCTION levada.text_of(value anyelement) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET datestyle = ISO SET extra_float_digits = 1 AS $$
BEGIN
  RETURN value::text;
END $$;

-- read_as reads what text_of has printed, as the type of a sample.
CREATE OR REPLACE FUNCTION levada.read_as(printed text, sample anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN pg_catalog.textout(printed); -- so that no cast of the app's is taken
END $$;

-- text_of for the constants in a default, and in a trigger's definition.
CREATE OR REPLACE FUNCTION levada.default_text(expression pg_node_tree, target oid) RETURNS text
LANGUAGE sql STABLE SET datestyle = ISO SET extra_float_digits = 1 RETURN pg_get_expr(expression, target);

CREATE OR REPLACE FUNCTION levada.trigger_text(id oid) RETURNS text
LANGUAGE sql STABLE SET datestyle = ISO SET extra_float_digits = 1 RETURN pg_get_triggerdef(id);

-- rounded returns a value as a column would store it, or as it is if it does not fit: an error would tell a stranger
-- that no hidden row has ended the check before.
CREATE OR REPLACE FUNCTION levada.rounded(INOUT value anyelement, target regclass, name text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (SELECT typtype = 'c' FROM pg_type WHERE oid = pg_typeof(value)) THEN
    RETURN; -- it has no precision, and INTO would fill its fields
  END IF;
  EXECUTE (SELECT 'SELECT $1::' || format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = target AND attname = name)
  INTO value USING value;
EXCEPTION WHEN OTHERS THEN
  NULL;
END $$;

-- before_row returns the triggers that may change a table's row as it is inserted, or else as it is updated.
CREATE OR REPLACE FUNCTION levada.before_row(target regclass, inserts boolean)
RETURNS TABLE (oid oid, tgrelid oid, tgparentid oid, tgenabled "char", language name, source text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT t.oid, tgrelid, tgparentid, tgenabled, lanname, prosrc
  FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang
  WHERE tgtype & 3 = 3 AND tgtype & CASE WHEN inserts THEN 4 ELSE 16 END <> 0 AND tgenabled <> 'D'
    AND tgrelid = ANY(ARRAY(SELECT relid::oid FROM pg_partition_tree(target)) || target::oid)
$$;

CREATE OR REPLACE FUNCTION levada.has_before_row(target regclass, inserts boolean) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM levada.before_row(target, inserts));

-- with_triggers returns the texts of the wanted columns as a table's defaults and BEFORE triggers make them of the given
-- ones, in an insert or else in an update of the stored row. Postgres does not show a row that it refuses, so this writes to
-- a stand-in that has no constraints, and undoes all that. It returns no row if there is no trigger, if that fails, or if a
-- trigger could tell the stand-in from the table. An update that moves a row to another partition also inserts it.
-- If it fails with the SQLSTATE in the setting levada.failure, it raises that error, which owes nothing to the table's rows.
DROP FUNCTION IF EXISTS levada.with_triggers(regclass, jsonb, text[], text), levada.before_insert(regclass);
CREATE OR REPLACE FUNCTION levada.with_triggers(target regclass, packed jsonb, wanted text[], apps_path text, stored text = NULL)
RETURNS SETOF jsonb LANGUAGE plpgsql ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  inserts  CONSTANT boolean := stored IS NULL;
  stand_in text := 'pg_temp."levada stand-in"';
  kind     text := 'TEMPORARY';
  command  text;
  made     jsonb;
BEGIN
  IF NOT EXISTS (SELECT FROM levada.before_row(target, inserts)) OR EXISTS (
    SELECT FROM levada.before_row(target, inserts) t
    WHERE source ~* E'(tg_|td\\W+)(relid|table_schema)'
      OR t.tgrelid <> target AND (t.tgparentid = 0 OR source ~* E'(tg_|td\\W+)(relname|table_name)'))
    OR NOT inserts AND EXISTS (SELECT FROM levada.before_row(target, true) t WHERE t.tgrelid <> target)
  THEN
    RETURN;
  END IF;
  -- Under the table's own name, a temporary table would hide the real one from the triggers. No path has this schema.
  IF NOT has_database_privilege(current_database(), 'TEMPORARY') OR EXISTS (
    SELECT FROM levada.before_row(target, inserts) WHERE source ~* E'(tg_|td\\W+)(relname|table_name)')
  THEN
    EXECUTE format('CREATE SCHEMA "levada stand-in %s"', pg_backend_pid());
    SELECT format('"levada stand-in %s".%I', pg_backend_pid(), relname) INTO stand_in FROM pg_class WHERE oid = target;
    kind := 'UNLOGGED'; -- a publication FOR ALL TABLES would forbid updates of any other table that has no key
  END IF;
  EXECUTE format('CREATE %s TABLE %s (LIKE %s INCLUDING DEFAULTS INCLUDING GENERATED)', kind, stand_in, target);
  FOR command IN
    SELECT format('ALTER TABLE %s ', stand_in) || string_agg(format('ALTER %I DROP NOT NULL', attname) || CASE attidentity
      WHEN '' THEN '' ELSE format(', ALTER %I SET DEFAULT nextval(%L)', attname, pg_get_serial_sequence(target::text, attname)) END, ', ')
    FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND attnotnull AND NOT attisdropped HAVING count(*) > 0
    UNION ALL
    SELECT format('INSERT INTO %s (%s) SELECT %2$s FROM unnest(ARRAY[$1::%s])', stand_in, string_agg(quote_ident(attname), ', '), target)
    FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND attgenerated = '' AND NOT attisdropped HAVING NOT inserts
    UNION ALL
    SELECT replace(levada.trigger_text(t.oid), format(' ON %s FOR EACH ROW', target), format(' ON %s FOR EACH ROW', stand_in))
    FROM levada.before_row(target, inserts) t WHERE t.tgrelid = target AND t.tgenabled <> 'R'
  LOOP
    EXECUTE command USING stored;
  END LOOP;

  SELECT format(CASE WHEN inserts THEN 'INSERT INTO %s %s SELECT %s' ELSE 'UPDATE %s SET %s = ROW(%s)' END,
    stand_in, '(' || string_agg(quote_ident(attname), ', ') || ')',
    string_agg(format('pg_catalog.jsonb_object_field_text($1, %L)::%s', attname, format_type(atttypid, -1)), ', '))
  INTO command FROM pg_attribute WHERE attrelid = target AND packed ? attname;
  SELECT format('%s RETURNING pg_catalog.jsonb_object(ARRAY[%s])', command, string_agg(format('%L, levada.text_of(%1$I)', name), ', '))
  INTO command FROM unnest(wanted) name;
  PERFORM set_config('search_path', apps_path, true);
  EXECUTE command INTO made USING packed;
  RAISE no_data_found;
EXCEPTION WHEN OTHERS OR assert_failure THEN
  IF made IS NOT NULL THEN
    RETURN NEXT made;
  ELSIF SQLSTATE = current_setting('levada.failure', true) THEN
    RAISE;
  END IF;
END $$;

-- with_defaults returns the texts of a new row's wanted columns, as Postgres would make them of the given ones and the defaults.
-- It returns no row if one of those fails, or if a trigger may make others. What it returns fits its column.
CREATE OR REPLACE FUNCTION levada.with_defaults(
  target regclass, packed jsonb, wanted text[], despite_triggers boolean, apps_path text)
RETURNS SETOF jsonb LANGUAGE plpgsql ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  needed   record;
  known    text;
  made     text;
  complete boolean := false;
BEGIN
  IF NOT despite_triggers AND EXISTS (SELECT FROM levada.before_row(target, true)) THEN
    RETURN;
  END IF;
  FOR needed IN
    SELECT attname, format_type(atttypid, atttypmod) AS type, coalesce(
      CASE WHEN packed ? attname THEN quote_ident(attname) END, levada.default_text(adbin, adrelid), levada.default_text(typdefaultbin, 0),
      CASE WHEN attidentity <> '' THEN format('nextval(%L)', pg_get_serial_sequence(target::text, attname)) END, 'NULL') AS source
    FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.oid = atttypid
      LEFT JOIN pg_catalog.pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = target AND attname = ANY(wanted) ORDER BY attgenerated <> ''
  LOOP
    SELECT string_agg(format('pg_catalog.jsonb_object_field_text($1, %L)::%s AS %1$I', attname, format_type(atttypid, atttypmod)), ', ') INTO known
    FROM pg_catalog.pg_attribute WHERE attrelid = target AND attname = ANY(wanted) AND packed ? attname;
    EXECUTE format('SELECT CASE WHEN levada.use_path($2) THEN levada.text_of((%s)::%s) END FROM (SELECT %s) known',
      needed.source, needed.type, known)
    INTO made USING packed, apps_path;
    SET LOCAL search_path = pg_catalog, pg_temp;
    packed := packed || jsonb_build_object(needed.attname, made);
  END LOOP;
  complete := true;
  RAISE no_data_found; -- undoes what the defaults have done, such as counting in a table
EXCEPTION WHEN OTHERS OR assert_failure THEN
  IF complete THEN
    RETURN NEXT packed - ARRAY(SELECT name FROM jsonb_object_keys(packed) name WHERE name <> ALL(wanted));
  END IF;
END $$;

-- note_id keeps, until the transaction ends, the id that Postgres made in place of a temporary one.
CREATE OR REPLACE FUNCTION levada.note_id(temporary text, id bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config('levada.ids', concat(current_setting('levada.ids', true), ',', temporary, ':', id), true);
END $$;

-- real_id fails if no id was noted, as when a trigger has dropped the row.
CREATE OR REPLACE FUNCTION levada.real_id(temporary text) RETURNS bigint LANGUAGE sql STABLE
RETURN split_part(split_part(coalesce(current_setting('levada.ids', true), ''), ',' || temporary || ':', 2), ',', 1)::bigint;

-- remember_ids takes the temporary id of the first row of each table, and a table and a real id for each row.
CREATE OR REPLACE FUNCTION levada.remember_ids(who text, whose text, id bigint, first_ids jsonb, pairs jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO levada.made
  SELECT who, id, levada.ledger_number(), min(temporary) / {{ids_per_block}}, jsonb_object_agg(temporary, real_id) FROM (
    SELECT (first_ids->>(pair->>0))::bigint + row_number() OVER (PARTITION BY pair->>0 ORDER BY place) - 1, pair->>1
    FROM jsonb_path_query(pairs, '$[*]') WITH ORDINALITY AS inserted (pair, place)) AS ids (temporary, real_id)
  WHERE temporary IS NOT NULL HAVING count(*) > 0
  ON CONFLICT (client, write) DO UPDATE SET (ledger, block, ids) = (excluded.ledger, excluded.block, excluded.ids);
  PERFORM pg_advisory_xact_lock_shared(x'6c657669'::int, hashtext(whose)) WHERE FOUND; -- for recall_ids
END $$;

-- keep_ids is keep_result for a client's row operations, whose ids note_id has. It changes the ledger's row once for all.
CREATE OR REPLACE FUNCTION levada.keep_ids(who text, writes jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  whose   CONSTANT text := (SELECT owner FROM levada.ledger WHERE client = who);
  entries jsonb := '[]';
  write   jsonb;
  pair    jsonb;
  pairs   jsonb[];
  result  text;
BEGIN
  FOR i IN 0..jsonb_array_length(writes) - 1 LOOP
    write := writes->i;
    pairs := '{}';
    FOR place IN 0..jsonb_array_length(write->'inserted') - 1 LOOP
      pair := write->'inserted'->place;
      pairs := pairs || jsonb_build_array(pair->0, levada.real_id(pair->>1)::text);
    END LOOP;
    result := concat('{', '"origin":' || (write->'origin')::text || ',', '"ids":', to_jsonb(pairs), '}');
    IF octet_length(result) > {{most_result_bytes}} THEN
      RAISE program_limit_exceeded USING MESSAGE = 'the result of a write may have {{most_result_bytes}} bytes';
    ELSIF write ? 'first_ids' THEN
      PERFORM levada.remember_ids(who, whose, (write->'id')::bigint, write->'first_ids', to_jsonb(pairs));
    END IF;
    entries := entries || jsonb_build_object('id', write->'id', 'code', 'saved', 'message', result);
  END LOOP;
  UPDATE levada.ledger SET rejected = rejected || entries WHERE client = who;
END $$;

-- keep_result adds the result of the write that this transaction has claimed to its ledger row. The result is stored as
-- a string, so that jsonb neither expands its numbers nor refuses its escapes. It gains the write's origin, by which a
-- device that could not store that it had sent the write knows the result for its own.
-- Given the temporary id of the first row of each table, it also remembers the result's ids.
DROP FUNCTION IF EXISTS levada.keep_result(text, bigint, text);
CREATE OR REPLACE FUNCTION levada.keep_result(who text, id bigint, result text, first_ids jsonb = NULL) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  origin CONSTANT text := current_setting('levada.origin', true);
  whose  text;
BEGIN
  IF octet_length(result) > {{most_result_bytes}} THEN
    RAISE program_limit_exceeded USING MESSAGE = 'the result of a write may have {{most_result_bytes}} bytes';
  END IF;
  IF origin <> '' THEN
    result := regexp_replace(result, '^[[:space:]]*[{](?=[[:space:]]*")', '{"origin":' || to_json(origin) || ',');
  END IF;
  UPDATE levada.ledger SET rejected = rejected || jsonb_build_object('id', id, 'code', 'saved', 'message', result)
  WHERE client = who AND last = id AND NOT rejected @> jsonb_build_array(jsonb_build_object('id', id))
    AND json_typeof(result::json) = 'object'
  RETURNING owner INTO whose;
  IF NOT FOUND THEN
    RAISE EXCEPTION 'levada.report takes one JSON object, after levada.claim has returned true in its transaction';
  ELSIF first_ids IS NULL THEN
    RETURN;
  END IF;
  -- To take out one field, Postgres reads the escapes of all. It refuses some, so they are disguised meanwhile.
  PERFORM levada.remember_ids(who, whose, id, first_ids,
    replace((replace(result, E'\\u', E'\\/u')::json->'ids')::text, E'\\/u', E'\\u')::jsonb);
END $$;

-- read_ticket returns a ticket's write id, settled id, time of issue, most rows, owner, origin and client.
-- What follows a "~" is the write's first temporary ids, as JSON in hexadecimal.
CREATE OR REPLACE FUNCTION levada.read_ticket(ticket text) RETURNS text[] LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  plain CONSTANT text := substr(split_part(ticket, '~', 1), strpos(ticket, '@') + 1);
  parts CONSTANT text[] := string_to_array(plain, ':');
  whose CONSTANT text[] := CASE WHEN parts[4] ~ '^[0-9]+/' THEN string_to_array(parts[4], '/') END;
BEGIN
  IF plain !~ '^[0-9]+:[0-9]+:-?[0-9]+:.' THEN
    RAISE EXCEPTION 'levada.claim takes the "ticket" of the request, unchanged';
  END IF;
  RETURN ARRAY[parts[1], parts[2], parts[3], whose[1], whose[2], whose[3],
    array_to_string(parts[CASE WHEN whose IS NULL THEN 4 ELSE 5 END:], ':')];
END $$;

-- limit_time has Postgres end a backend's transaction once the node has stopped waiting for it. The transaction holds its
-- client's lock, so a backend that froze or lost its power would otherwise stop that client's writes for good.
-- Shorter limits stay as they are. Postgres has transaction_timeout from version 17.
CREATE OR REPLACE FUNCTION levada.limit_time() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  most CONSTANT int := coalesce(nullif(current_setting('levada.timeout_ms', true), '')::int, {{backend_timeout_ms}});
  name text;
BEGIN
  FOREACH name IN ARRAY '{idle_in_transaction_session_timeout,statement_timeout,transaction_timeout}'::text[] LOOP
    IF current_setting(name, true)::interval NOT BETWEEN interval '1 ms' AND most * interval '1 ms' THEN
      PERFORM set_config(name, most::text, true);
    END IF;
  END LOOP;
END $$;

-- claim and report are all that an app's backend needs, and all that it may call.
CREATE OR REPLACE FUNCTION levada.claim(ticket text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  parts CONSTANT text[] := levada.read_ticket(ticket);
  place CONSTANT text := CASE WHEN strpos(ticket, '@') > 0 THEN split_part(ticket, '@', 1) END;
  unused text;
BEGIN
  -- A request that was held across a restart or a restore may be of a write whose outcome has been taken back.
  IF split_part(place, '.', 1)::bigint <> {{history}} OR nullif(split_part(place, '.', 2), '')::bigint NOT IN (0, {{ledger}})
  THEN
    RETURN false;
  END IF;
  unused := set_config('levada.mutating', 'on', true); -- for the ledger's trigger
  IF 'ok' <> levada.advance_from(
    parts[6], parts[7], parts[1]::bigint, parts[2]::bigint, parts[3]::bigint, NULL, parts[5], parts[4]::int)
  THEN
    RETURN false;
  END IF;
  unused := levada.limit_time()::text;
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION levada.report(ticket text, result text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  parts CONSTANT text[] := levada.read_ticket(ticket);
BEGIN
  PERFORM levada.keep_result(parts[7], parts[1]::bigint, result,
    convert_from(decode(nullif(split_part(ticket, '~', 2), ''), 'hex'), 'UTF8')::jsonb);
END $$;

REVOKE ALL ON FUNCTION levada.advance, levada.advance_from, levada.retire, levada.evict, levada.admit_run, levada.keep_result,
  levada.advance_all, levada.keep_ids, levada.remember_ids, levada.forget_ids, levada.recall_ids, levada.claim(text), levada.report FROM PUBLIC;
