-- A caller that keeps no queue, as one of the HTTP API, gives each write a key: "NAME.BODY", as protocol.Write describes. A key's
-- row commits with the first write that is settled under it, and has that write's entry in the ledger. A later write with the key
-- is not run, and is settled with that entry. So a restore loses a key exactly when it loses the write.
CREATE TABLE IF NOT EXISTS levada.keyed (
  owner text COLLATE "C", name uuid, body uuid NOT NULL, generation text, at timestamptz NOT NULL, outcome jsonb NOT NULL,
  PRIMARY KEY (owner, name));
DO $$
BEGIN
  IF to_regclass('levada.keyed_at') IS NULL THEN -- IF NOT EXISTS would wait for every write
    CREATE INDEX keyed_at ON levada.keyed (owner, at);
  END IF;
END $$;

-- outcome_of_key returns the entry with which to settle a write, or NULL if its key is new. It waits for any write that has the
-- key and is under way. In another generation the key and the tables may be from different moments.
CREATE OR REPLACE FUNCTION levada.outcome_of_key(who text, whose text, key text) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(x'6c657661'::int, hashtext(who)), -- first, as in advance
    pg_advisory_xact_lock(x'6c65766b'::int, hashtext(whose || split_part(key, '.', 1))); -- "levk"
  RETURN (
    SELECT CASE
      WHEN body <> split_part(key, '.', 2)::uuid THEN '{"code": "key_reused", "message": "another write has had that key"}'
      WHEN generation IS DISTINCT FROM (SELECT s.generation FROM levada.seal s)
        THEN '{"code": "restored", "message": "it was settled before a restore, which may have lost it"}'
      ELSE outcome END
    FROM levada.keyed WHERE owner = whose AND name = split_part(key, '.', 1)::uuid);
END $$;

-- take_key follows the claim or the rejection of a write whose key is new. Under REPEATABLE READ the snapshot is older than the
-- lock, and Postgres fails this insert, as one to be tried again, if it meets a row that the snapshot does not show.
CREATE OR REPLACE FUNCTION levada.take_key(whose text, key text, rejection jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO levada.keyed
  VALUES (whose, split_part(key, '.', 1)::uuid, split_part(key, '.', 2)::uuid, (SELECT generation FROM levada.seal), clock_timestamp(),
    coalesce(rejection - 'id', '{"code": "saved", "message": "{}"}'))
  ON CONFLICT DO NOTHING;
  IF NOT FOUND THEN
    RAISE serialization_failure;
  END IF;
  PERFORM set_config('levada.key', whose || '.' || key, true);
END $$;

-- keep_keyed_result adds its result to the key that this transaction has taken.
CREATE OR REPLACE FUNCTION levada.keep_keyed_result(result text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  taken CONSTANT text[] := string_to_array(current_setting('levada.key'), '.');
BEGIN
  UPDATE levada.keyed SET outcome = jsonb_build_object('code', 'saved', 'message', result) WHERE owner = taken[1] AND name = taken[2]::uuid;
END $$;
