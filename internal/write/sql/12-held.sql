-- A write's premise is what its device had seen, as ledger.Premise describes it. The write runs only if this database has all that.
-- judge_premise returns 'sound', 'lost', or 'foreign' if some of it is of another generation, about which the ledger knows nothing.
CREATE OR REPLACE FUNCTION levada.judge_premise(premise jsonb) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  line    text;
  verdict text := 'sound';
BEGIN
  IF premise ? 'unseen' THEN
    IF (SELECT first FROM levada.seal) IS NOT TRUE THEN
      RETURN 'foreign';
    END IF;
  END IF;
  FOR i IN 0..coalesce(jsonb_array_length(premise->'bases'), 0) - 1 LOOP
    line := premise->'bases'->i->>'line';
    CONTINUE WHEN levada.has(line, (premise->'bases'->i->'version')::bigint);
    IF line LIKE '%.%.%.%' THEN
      CONTINUE WHEN levada.has_changes(line);
    END IF;
    IF levada.generation_of(line) IS DISTINCT FROM (SELECT generation FROM levada.seal) THEN
      RETURN 'foreign';
    END IF;
    verdict := 'lost';
  END LOOP;
  RETURN verdict;
END $$;

-- The origins that levada.origin counts as settled, but whose writes were held. A retry deletes its row, so only one retry runs.
CREATE TABLE IF NOT EXISTS levada.held (owner text, origin text COLLATE "C", at timestamptz NOT NULL, PRIMARY KEY (owner, origin));
DO $$
BEGIN
  IF to_regclass('levada.held_at') IS NULL THEN -- IF NOT EXISTS would wait for every write
    CREATE INDEX held_at ON levada.held (owner, at);
  END IF;
END $$;

-- Postgres never hears that a write was discarded, so a user's oldest rows make room. To lose a row only refuses a retry.
CREATE OR REPLACE FUNCTION levada.note_held(whose text, of_origin text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO levada.held VALUES (whose, of_origin, clock_timestamp()) ON CONFLICT (owner, origin) DO UPDATE SET at = excluded.at;
  DELETE FROM levada.held WHERE (owner, origin) IN (
    SELECT owner, origin FROM levada.held WHERE owner = whose
      AND at <= (SELECT at FROM levada.held WHERE owner = whose ORDER BY at DESC OFFSET {{most_held}} LIMIT 1)
    FOR UPDATE SKIP LOCKED);
END $$;

-- The origins that levada.origin counts as settled only because a later one is. A restore leaves such gaps, and takes their rows of
-- levada.held with it. They have not run in this database, so each may be retried once.
CREATE TABLE IF NOT EXISTS levada.skipped (owner text, run text COLLATE "C", numbers int8multirange NOT NULL, PRIMARY KEY (owner, run));

-- note_skipped follows the settling of a number, before which its run had reached another. It keeps a run's 64 latest gaps.
CREATE OR REPLACE FUNCTION levada.note_skipped(whose text, maker text, reached bigint, number bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  gaps int8multirange := coalesce((SELECT numbers FROM levada.skipped WHERE owner = whose AND run = maker), '{}');
BEGIN
  IF number > reached THEN
    gaps := gaps + int8multirange(int8range(reached + 1, number));
  ELSIF gaps @> number THEN
    gaps := gaps - int8multirange(int8range(number, number + 1));
  ELSE
    RETURN;
  END IF;
  INSERT INTO levada.skipped
  SELECT whose, maker, coalesce(range_agg(gap), '{}') FROM (SELECT gap FROM unnest(gaps) gap ORDER BY 1 DESC LIMIT 64) latest
  ON CONFLICT (owner, run) DO UPDATE SET numbers = excluded.numbers;
END $$;

-- tried returns protocol.Tried for some of a user's runs: the origins whose retries would be 'restored'.
CREATE OR REPLACE FUNCTION levada.tried(whose text, runs jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    WITH waiting AS (
      SELECT split_part(origin, '.', 1) AS run, range_agg(int8range(number, number, '[]')) AS numbers
      FROM levada.held, LATERAL (SELECT split_part(origin, '.', 2)::bigint) n (number) WHERE owner = whose GROUP BY 1)
    SELECT jsonb_object_agg(asked, (
      SELECT coalesce(jsonb_agg(jsonb_build_array(lower(r), upper(r) - 1)), '[]')
      FROM levada.origin o, unnest(int8multirange(int8range(1, o.last, '[]'))
        - coalesce((SELECT numbers FROM waiting WHERE run = o.run), '{}')
        - coalesce((SELECT numbers FROM levada.skipped WHERE owner = whose AND run = o.run), '{}')) r
      WHERE o.owner = whose AND o.run = asked AND o.last > 0))
    FROM jsonb_array_elements_text(runs) asked);
END $$;

-- objection returns why a write may be neither saved nor rejected: 'held', 'restored', or NULL. Its caller has the lock of its run.
-- A write that the app has declared safe may run on a lost premise. But if it fails, the loss may be why, so it is held.
CREATE OR REPLACE FUNCTION levada.objection(whose text, of_origin text, was_settled boolean, premise jsonb, fails boolean)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  verdict CONSTANT text := levada.judge_premise(premise);
BEGIN
  IF verdict = 'foreign' THEN
    RETURN 'held';
  ELSIF was_settled THEN
    IF NOT EXISTS (SELECT FROM levada.held WHERE owner = whose AND origin = of_origin) THEN
      IF NOT premise ? 'retry' OR NOT EXISTS (SELECT FROM levada.skipped
        WHERE owner = whose AND run = split_part(of_origin, '.', 1) AND numbers @> split_part(of_origin, '.', 2)::bigint)
      THEN
        RETURN 'restored';
      END IF;
    ELSIF NOT premise ? 'retry' THEN
      RETURN 'held';
    END IF;
  END IF;
  RETURN CASE WHEN verdict = 'lost' AND (fails OR NOT premise ? 'safe') THEN 'held' END;
END $$;
