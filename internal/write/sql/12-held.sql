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
      RETURN 'restored';
    ELSIF NOT premise ? 'retry' THEN
      RETURN 'held';
    END IF;
  END IF;
  RETURN CASE WHEN verdict = 'lost' AND (fails OR NOT premise ? 'safe') THEN 'held' END;
END $$;
