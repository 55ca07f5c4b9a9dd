-- Levada's sessions have only pg_catalog in their search path, and so do the functions that an app's backend calls. From
-- levada.enter on, a write has the app's path. A function that is called then sets its own, or has a body that is bound here.
-- A body is read in its caller's session, which may lack standard_conforming_strings, so a backslash needs an E'' string.

-- A client id that was issued before the horizon may have had a row that was collected, so it may not start one. The
-- horizon only moves forward, and before any row is deleted; so nodes need not agree on how long rows are kept.
CREATE TABLE IF NOT EXISTS levada.horizon (one boolean PRIMARY KEY DEFAULT true CHECK (one), at timestamptz NOT NULL);
INSERT INTO levada.horizon (at) VALUES (now() - interval '{{longest_days}} days') ON CONFLICT DO NOTHING;

-- The same for each user who has had more clients than the ledger keeps for one. The clients by which nodes write for
-- HTTP requests have ids that end in "{{requests_suffix}}". They have a bound of their own, and a horizon under the owner with that suffix.
CREATE TABLE IF NOT EXISTS levada.user_horizon (owner text PRIMARY KEY, at timestamptz NOT NULL);

CREATE OR REPLACE FUNCTION levada.kind_of(client text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN CASE WHEN client LIKE '%{{requests_suffix}}' THEN '{{requests_suffix}}' ELSE '' END;

-- forgotten says whether a client id that has no row may once have had one. A bound body would keep the restore of an
-- earlier release's dump from dropping levada.horizon, and any other in SQL would be planned at each call.
CREATE OR REPLACE FUNCTION levada.forgotten(issued bigint, whose text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_timestamp(issued) < (SELECT at FROM levada.horizon)
    OR EXISTS (SELECT FROM levada.user_horizon WHERE owner = whose AND to_timestamp(issued) <= at);
END $$;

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

-- forget_ids leaves what a client can still ask for. A write without an origin is in no stored queue.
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

-- were_temporary says whether any of some numbers has stood for a row that one of a user's clients has inserted.
CREATE OR REPLACE FUNCTION levada.were_temporary(whose text, numbers text[]) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  RETURN EXISTS (SELECT FROM levada.made m
    WHERE block = ANY(ARRAY(SELECT number::bigint / {{ids_per_block}} FROM unnest(numbers) number)) AND ids ?| numbers
      AND (SELECT owner FROM levada.ledger l WHERE l.client = m.client) = whose);
END $$;

-- evict leaves a user with at most so many rows of the new client's kind: its own, and those that were touched last. It waits for no
-- row, so a user has a few more for as long as its clients are in the middle of writes.
CREATE OR REPLACE FUNCTION levada.evict(whose text, most int, spared text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  kind CONSTANT text := levada.kind_of(spared);
BEGIN
  IF NOT EXISTS (SELECT FROM levada.ledger WHERE owner = whose AND client <> spared OFFSET most - 1) THEN
    RETURN; -- as for nearly every user, and the next statement is slow to start
  END IF;
  WITH gone AS (
    DELETE FROM levada.ledger WHERE client IN (
      SELECT client FROM levada.ledger WHERE client IN (
        SELECT client FROM levada.ledger WHERE owner = whose AND client <> spared AND levada.kind_of(client) = kind
        ORDER BY touched DESC OFFSET most - 1)
      FOR UPDATE SKIP LOCKED)
    RETURNING client, touched),
  their_ids AS (DELETE FROM levada.made WHERE client = ANY(ARRAY(SELECT client FROM gone)))
  INSERT INTO levada.user_horizon AS h SELECT whose || kind, max(touched) FROM gone HAVING count(*) > 0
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
  ELSIF rejection IS NULL AND (entries->-1->'id')::bigint <= settled THEN
    RETURN jsonb_build_array(jsonb_build_object('id', entries->-1->'id', 'code', 'restored'));
  END IF;
  unseen := jsonb_path_query_array(entries, 'strict $[*] ? (@.id > $settled)', jsonb_build_object('settled', settled));
  -- Results are JSON, so to print them at most doubles their size.
  IF {{most_result_bytes}} / 4 <= pg_column_size(unseen)
    AND {{most_result_bytes}} / 2 <= octet_length(jsonb_path_query_array(unseen, '$[*] ? (@.code == "saved")')::text)
    OR rejection IS NOT NULL AND {{most_rejections}} <= jsonb_array_length(unseen)
  THEN
    RETURN NULL;
  ELSIF rejection IS NOT NULL
    AND {{most_message_bytes}} <= octet_length(jsonb_path_query_array(unseen, '$[*] ? (@.code != "saved")')::text)
  THEN
    rejection := rejection #- '{0,message}';
  END IF;
  known := entries->(-1 - jsonb_array_length(unseen))->'id'; -- entries are in the order of their ids
  RETURN CASE WHEN known IS NULL THEN '[]' ELSE jsonb_build_array(jsonb_build_object('id', known, 'code', 'restored')) END
    || unseen || coalesce(rejection, '[]');
END $$;

-- Copies of a device's storage share a client id. So that they can tell their writes apart, a first entry with the id 0 names
-- the runs of the app that made the writes, as protocol.Runs describes. A claim's "runs" are "BEFORE.OWN": the run of the write
-- that its client sent before it, and its own. Either may be empty.
-- follows says whether the ledger's last write can be the one that the client sent before.
CREATE OR REPLACE FUNCTION levada.follows(entries jsonb, runs text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN split_part(runs, '.', 1) = '' OR entries->0->>'code' IS DISTINCT FROM 'runs'
  OR split_part(entries->0->>'message', ' ', 1) IN (split_part(runs, '.', 1), '-');

-- next_list is next_entries for a column that may begin with that entry, and for the write after the id "reached".
CREATE OR REPLACE FUNCTION levada.next_list(entries jsonb, settled bigint, rejection jsonb, runs text, reached bigint)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  own   CONSTANT text := coalesce(nullif(split_part(runs, '.', 2), ''), '-');
  head  jsonb;
  named text;
BEGIN
  IF rejection IS NULL AND entries->-1->>'code' = 'runs' AND split_part(entries->0->>'message', ' ', 1) = own THEN
    RETURN entries; -- as for most writes
  END IF;
  head := '[]';
  named := '-';
  IF entries->0->>'code' = 'runs' THEN
    head := jsonb_build_array(entries->0);
    named := entries->0->>'message';
    entries := entries - 0;
  END IF;
  IF own <> split_part(named, ' ', 1) THEN
    head := jsonb_build_array(jsonb_build_object('id', 0, 'code', 'runs', 'message', array_to_string(own || ARRAY(
      SELECT CASE place WHEN 1 THEN concat(run, ':', reached) ELSE run END
      FROM unnest(string_to_array(named, ' ')) WITH ORDINALITY AS earlier (run, place)
      WHERE reached > 0 AND split_part(run, ':', 1) <> own ORDER BY place LIMIT {{most_runs}} - 1), ' ')));
  END IF;
  RETURN head || CASE WHEN entries = '[]' AND rejection IS NULL THEN entries ELSE levada.next_entries(entries, settled, rejection) END;
END $$;

CREATE OR REPLACE FUNCTION levada.commit_durably() RETURNS text LANGUAGE sql
RETURN CASE WHEN current_setting('synchronous_commit') NOT IN ('on', 'remote_apply') THEN set_config('synchronous_commit', 'on', true) END;

-- advance claims the write ids from id to upto, for a success or, given a rejection, for that. It returns 'ok' or the reason
-- why not. A row is never touched before its id's time of issue, whatever the clocks say.
-- The UPDATE tests "last" under the row's lock, so of all who race for one id exactly one wins.
DROP FUNCTION IF EXISTS levada.advance(text, bigint, bigint, bigint, jsonb, text, int);
DROP FUNCTION IF EXISTS levada.advance(text, bigint, bigint, bigint, bigint, jsonb, text, int);
CREATE OR REPLACE FUNCTION levada.advance(
  who text, id bigint, upto bigint, settled bigint, issued bigint, rejection jsonb, whose text, most_rows int, runs text = '')
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  reached bigint;
  expired boolean;
  unused  text; -- an assignment is evaluated with no executor, unlike PERFORM
BEGIN
  -- A client can have seen its last write settled before a query here sees it, and nothing below would wait for that
  -- commit. Its lock goes only once it is visible. The first key spells "leva".
  unused := concat(levada.commit_durably(), pg_advisory_xact_lock(x'6c657661'::int, hashtext(who)));

  -- Whoever looks for the row and asks whether it is forgotten does so in one statement. If that misses a collected row, it
  -- then sees the horizon that went before its deletion.
  IF id = 1 THEN
    INSERT INTO levada.ledger (client, last, rejected, touched, owner)
    SELECT who, upto, levada.next_list('[]', 0, NULL, runs, 0) || coalesce(rejection, '[]'), greatest(to_timestamp(issued), now()), whose
    WHERE NOT levada.forgotten(issued, whose || levada.kind_of(who)) AND NOT EXISTS (SELECT FROM levada.ledger WHERE client = who)
    ON CONFLICT DO NOTHING;
    IF FOUND THEN
      unused := CASE WHEN most_rows > 0 THEN levada.evict(whose, most_rows, who)::text END;
      RETURN 'ok';
    END IF;
  END IF;

  UPDATE levada.ledger
  SET last = upto, touched = greatest(touched, now()),
      rejected = levada.next_list(rejected, settled, rejection, runs, last)
  WHERE client = who AND last = id - 1 AND NOT retired AND levada.follows(rejected, runs)
    AND (coalesce(rejected->-1->>'code' = 'runs', rejected = '[]') OR levada.next_list(rejected, settled, rejection, runs, last) IS NOT NULL);
  IF FOUND THEN
    RETURN 'ok';
  END IF;

  SELECT levada.forgotten(issued, whose || levada.kind_of(who)), (SELECT last FROM levada.ledger WHERE client = who)
  INTO expired, reached;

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
    WHEN id = reached + 1 AND (SELECT levada.follows(rejected, runs) FROM levada.ledger WHERE client = who) THEN 'unacknowledged'
    ELSE 'write_gap'
  END;
END $$;

-- A write that is stored on a device can come again under another client id, if the device's storage is restored.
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

-- advance_from is advance for a write that may have an origin and a premise. If there is an objection to it, a claim returns that
-- and uses up no id, and a rejection is replaced by it. For a write that it has settled as held, it returns 'held'.
-- It also claims so many more writes, of which those that have an origin are of the same run, and end at last_number.
DROP FUNCTION IF EXISTS levada.advance_from(text, text, bigint, bigint, bigint, jsonb, text, int);
DROP FUNCTION IF EXISTS levada.advance_from(text, text, bigint, bigint, bigint, jsonb, text, int, int, bigint);
DROP FUNCTION IF EXISTS levada.advance_from(text, text, bigint, bigint, bigint, jsonb, text, int, int, bigint, text);
CREATE OR REPLACE FUNCTION levada.advance_from(origin text, who text, id bigint, settled bigint, issued bigint, rejection jsonb,
  whose text, most_rows int, more int = 0, last_number bigint = 0, runs text = '', premise jsonb = NULL)
RETURNS text LANGUAGE plpgsql
SET enable_seqscan = off SET jit = off -- under SERIALIZABLE, a scan of a small ledger would conflict with every other write
AS $$
DECLARE
  maker   CONSTANT text := split_part(origin, '.', 1);
  number  CONSTANT bigint := nullif(split_part(origin, '.', 2), '');
  reached bigint;
  verdict text;
  earlier jsonb;
BEGIN
  verdict := levada.expect_seal()::text;
  IF premise ? 'key' THEN
    earlier := levada.outcome_of_key(who, whose, premise->>'key');
    IF earlier IS NOT NULL AND rejection IS NULL THEN
      RETURN 'restored';
    ELSIF earlier IS NOT NULL THEN
      verdict := levada.advance(who, id, id, settled, issued, jsonb_build_array(earlier || jsonb_build_object('id', id)), whose, most_rows, runs);
      RETURN CASE verdict WHEN 'ok' THEN 'repeat' ELSE verdict END;
    END IF;
  END IF;
  IF number IS NOT NULL THEN
    verdict := concat(pg_advisory_xact_lock(x'6c657661'::int, hashtext(who)),
      pg_advisory_xact_lock(x'6c65766f'::int, hashtext(whose || maker))); -- "levo"
    SELECT last INTO reached FROM levada.origin WHERE owner = whose AND run = maker;
    IF NOT FOUND THEN
      SELECT number INTO reached FROM levada.origin_horizon WHERE owner = whose AND run >= maker AND NOT starts_with(maker, 'zz_');
    END IF;
  END IF;
  verdict := levada.objection(whose, origin, number <= reached, coalesce(premise, '{}'), fails => rejection IS NOT NULL);
  IF verdict IS NOT NULL THEN
    IF rejection IS NULL THEN
      RETURN verdict;
    ELSIF verdict <> rejection->0->>'code' THEN
      rejection := jsonb_build_array(jsonb_build_object('id', id, 'code', verdict,
        'message', CASE verdict WHEN 'held' THEN '{{held_message}}' ELSE '{{restored_message}}' END));
    END IF;
  END IF;
  verdict := levada.advance(who, id, id + more, settled, issued, rejection, whose, most_rows, runs);
  IF verdict <> 'ok' THEN
    RETURN verdict;
  END IF;
  origin := set_config('levada.origin', coalesce(origin, ''), true); -- for keep_result
  IF premise ? 'key' THEN
    PERFORM levada.take_key(whose, premise->>'key', rejection->0);
  END IF;
  IF (id + more) % {{forget_ids_every}} <= more THEN
    PERFORM levada.forget_ids(who, number IS NOT NULL);
  END IF;
  IF number > coalesce(reached, 0) THEN
    INSERT INTO levada.origin (owner, run, last) VALUES (whose, maker, greatest(number, last_number))
    ON CONFLICT (owner, run) DO UPDATE SET last = excluded.last;
  END IF;
  IF number - 1 > coalesce(reached, 0) OR number <= reached AND premise ? 'retry' THEN
    PERFORM levada.note_skipped(whose, maker, coalesce(reached, 0), number);
  END IF;
  IF rejection IS NOT NULL THEN
    PERFORM levada.expect_no_restorer(), levada.expect_tables(may_be_gone => true);
    IF rejection->0->>'code' = 'held' THEN
      PERFORM levada.note_held(whose, origin) WHERE number IS NOT NULL;
      RETURN 'held';
    END IF;
  END IF;
  IF rejection IS NULL AND premise ? 'saves' THEN
    PERFORM levada.note_saved(premise->'saves');
  END IF;
  IF premise ? 'retry' THEN
    DELETE FROM levada.held h WHERE owner = whose AND h.origin = advance_from.origin;
  END IF;
  RETURN verdict;
END $$;

-- keep_deadline gives the next statements of a shared transaction what is left of its time, and enough for a quick one in any case.
CREATE OR REPLACE FUNCTION levada.keep_deadline(ms int) RETURNS text LANGUAGE sql
RETURN set_config('statement_timeout',
  greatest(5, (ms - 1000 * date_part('epoch', clock_timestamp() - transaction_timestamp()))::int)::text, true);

-- hurry has a transaction soon give up on a lock, a slow statement or a long row, since several clients wait for it.
CREATE OR REPLACE FUNCTION levada.hurry() RETURNS text LANGUAGE sql
RETURN concat(set_config('lock_timeout', '20ms', true), set_config('statement_timeout', '250ms', true),
  set_config('levada.longest_row', '{{longest_shared_row}}', true));

-- advance_all claims the writes from ids to uptos of several clients.
-- Each of "firsts" is NULL if its client has a row, and otherwise "OWNER.ISSUED.MOST_ROWS", as levada.advance takes those.
-- Each of "origins" is NULL, or "OWNER.RUN.FIRST.LAST". If one has been settled before, the claim fails.
-- So it does unless the premise, which is that of all the writes, is sound.
DROP FUNCTION IF EXISTS levada.advance_all(text[], bigint[], bigint[], bigint[]);
DROP FUNCTION IF EXISTS levada.advance_all(text[], bigint[], bigint[], bigint[], text[]);
DROP FUNCTION IF EXISTS levada.advance_all(text[], bigint[], bigint[], bigint[], text[], text[]);
DROP FUNCTION IF EXISTS levada.advance_all(text[], bigint[], bigint[], bigint[], text[], text[], jsonb);
CREATE OR REPLACE FUNCTION levada.advance_all(whos text[], ids bigint[], uptos bigint[], settleds bigint[],
  runs text[] = '{}', origins text[] = '{}', premise jsonb = NULL, firsts text[] = '{}') RETURNS text
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
  advanced int := 0;
  part     text[];
  reached  bigint;
  unused   text;
BEGIN
  unused := concat(levada.hurry(), levada.expect_seal(), levada.commit_durably());
  IF levada.judge_premise(premise) <> 'sound' THEN
    RETURN 'held';
  END IF;
  FOR i IN 1..cardinality(whos) LOOP
    unused := pg_advisory_xact_lock(x'6c657661'::int, hashtext(whos[i]))::text; -- as in advance
    IF uptos[i] % {{forget_ids_every}} <= uptos[i] - ids[i] THEN
      PERFORM levada.forget_ids(whos[i], origins[i] IS NOT NULL);
    END IF;
    CONTINUE WHEN origins[i] IS NULL;
    part := string_to_array(origins[i], '.');
    unused := pg_advisory_xact_lock(x'6c65766f'::int, hashtext(part[1] || part[2]))::text; -- as in advance_from
    INSERT INTO levada.origin AS o (owner, run, last) VALUES (part[1], part[2], part[4]::bigint)
    ON CONFLICT (owner, run) DO UPDATE SET last = excluded.last WHERE o.last < part[3]::bigint
    RETURNING coalesce((SELECT last FROM levada.origin WHERE owner = part[1] AND run = part[2]), 0) INTO reached; -- as it was
    IF NOT FOUND THEN
      RETURN 'write_gap';
    ELSIF part[3]::bigint - 1 > reached THEN
      PERFORM levada.note_skipped(part[1], part[2], reached, part[3]::bigint);
    END IF;
  END LOOP;
  IF cardinality(array_remove(firsts, NULL)) < cardinality(whos) THEN
    UPDATE levada.ledger
    SET last = uptos[array_position(whos, client)], touched = greatest(touched, now()), rejected = levada.next_list(
      rejected, settleds[array_position(whos, client)], NULL, runs[array_position(whos, client)], last) -- it fails for a NULL
    WHERE client = ANY(whos) AND last = ids[array_position(whos, client)] - 1 AND NOT retired AND last > 0
      AND levada.follows(rejected, coalesce(runs[array_position(whos, client)], ''));
    GET DIAGNOSTICS advanced = ROW_COUNT;
  END IF;
  FOR i IN 1..cardinality(firsts) LOOP -- only now, so that no other member's row is evicted
    CONTINUE WHEN firsts[i] IS NULL;
    part := string_to_array(firsts[i], '.');
    unused := levada.advance(whos[i], 1, uptos[i], settleds[i], part[2]::bigint, NULL, part[1], part[3]::int, runs[i]);
    EXIT WHEN unused <> 'ok';
    advanced := advanced + 1;
  END LOOP;
  IF premise ? 'saves' THEN
    PERFORM levada.note_saved(premise->'saves');
  END IF;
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
  IF reached IS NULL AND levada.forgotten(issued, whose || levada.kind_of(who)) THEN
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
