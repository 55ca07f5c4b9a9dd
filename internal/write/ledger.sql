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

-- evict leaves a user with at most so many rows: the new client's, and those that were touched last. It waits for no
-- row, so a user has a few more for as long as its clients are in the middle of writes.
CREATE OR REPLACE FUNCTION levada.evict(whose text, most int, spared text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WITH gone AS (
    DELETE FROM levada.ledger WHERE client IN (
      SELECT client FROM levada.ledger WHERE client IN (
        SELECT client FROM levada.ledger WHERE owner = whose AND client <> spared ORDER BY touched DESC OFFSET most - 1)
      FOR UPDATE SKIP LOCKED)
    RETURNING touched)
  INSERT INTO levada.user_horizon AS h SELECT whose, max(touched) FROM gone HAVING count(*) > 0
  ON CONFLICT (owner) DO UPDATE SET at = greatest(h.at, excluded.at);
END $$;

DROP FUNCTION IF EXISTS levada.advance(text, bigint, bigint, bigint, jsonb);

-- advance claims a write id, for a success or, given a rejection, for that. It returns 'ok' or the reason why not.
-- A row is never touched before its id's time of issue, whatever the clocks say.
-- The UPDATE tests "last" under the row's lock, so of all who race for one id exactly one wins.
CREATE OR REPLACE FUNCTION levada.advance(
  who text, id bigint, settled bigint, issued bigint, rejection jsonb, whose text, most_rows int)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  unseen  CONSTANT jsonpath := '$[*] ? (@.id > $settled)';
  reached bigint;
  expired boolean;
BEGIN
  IF current_setting('synchronous_commit') NOT IN ('on', 'remote_apply') THEN
    PERFORM set_config('synchronous_commit', 'on', true);
  END IF;

  -- A client can have seen its last write settled before a query here sees it, and nothing below would wait for that
  -- commit. Its lock goes only once it is visible. The first key spells "leva".
  PERFORM pg_advisory_xact_lock(x'6c657661'::int, hashtext(who));

  UPDATE levada.ledger
  SET last = id, touched = greatest(touched, now()),
      rejected = jsonb_path_query_array(rejected, unseen, jsonb_build_object('settled', settled))
                 || CASE WHEN rejection IS NULL THEN '[]'
                         WHEN {{most_message_bytes}} > octet_length(
                           jsonb_path_query_array(rejected, unseen, jsonb_build_object('settled', settled))::text)
                         THEN rejection ELSE rejection #- '{0,message}' END
  WHERE client = who AND last = id - 1 AND (rejection IS NULL OR {{most_rejections}} >
        jsonb_array_length(jsonb_path_query_array(rejected, unseen, jsonb_build_object('settled', settled))));
  IF FOUND THEN
    RETURN 'ok';
  END IF;

  -- One statement, so that whoever misses a collected row sees the horizon that went before its deletion.
  SELECT levada.forgotten(issued, whose), (SELECT last FROM levada.ledger WHERE client = who) INTO expired, reached;
  IF id = 1 AND reached IS NULL AND NOT expired THEN
    INSERT INTO levada.ledger (client, last, rejected, touched, owner)
    VALUES (who, 1, '[]' || coalesce(rejection, '[]'::jsonb), greatest(to_timestamp(issued), now()), whose)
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
    WHEN settled > coalesce(reached, 0) THEN 'ledger_behind'
    WHEN id = reached + 1 AND rejection IS NOT NULL THEN 'unacknowledged'
    ELSE 'write_gap'
  END;
END $$;

-- expect ends the transaction unless the verdict lets the write go on. That is what allows a node to send a whole
-- write without waiting for any answer.
CREATE OR REPLACE FUNCTION levada.expect(verdict text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF verdict IN ('ok', 'unchecked') THEN
    RETURN verdict;
  END IF;
  RAISE EXCEPTION USING ERRCODE = '{{verdict_state}}', MESSAGE = 'levada: ' || verdict;
END $$;

-- weigh counts a written row, and ends the transaction once its rows are too large together. A message cannot hold
-- enough operations for the small ones to matter.
CREATE OR REPLACE FUNCTION levada.weigh(bytes bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF bytes < 256 THEN
    RETURN;
  END IF;
  bytes := bytes + coalesce(nullif(current_setting('levada.written', true), ''), '0')::bigint;
  PERFORM set_config('levada.written', bytes::text, true),
          levada.expect(CASE WHEN bytes > {{most_written}} THEN 'too_large' ELSE 'ok' END);
END $$;

-- claim is all that an app's backend needs, and all that it may call.
CREATE OR REPLACE FUNCTION levada.claim(ticket text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  parts CONSTANT text[] := regexp_match(ticket, '^(\d+):(\d+):(-?\d+):(?:(\d+)/(\w*):)?(.+)$');
BEGIN
  IF parts IS NULL THEN
    RAISE EXCEPTION 'levada.claim takes the "ticket" of the request, unchanged';
  END IF;
  RETURN levada.advance(
    parts[6], parts[1]::bigint, parts[2]::bigint, parts[3]::bigint, NULL, parts[5], parts[4]::int) = 'ok';
END $$;

REVOKE ALL ON FUNCTION levada.advance, levada.evict, levada.claim(text) FROM PUBLIC;
