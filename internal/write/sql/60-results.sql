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
