-- note_id keeps, until the transaction ends, the id that Postgres made in place of a temporary one.
CREATE OR REPLACE FUNCTION levada.note_id(temporary text, id bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config('levada.ids', concat(current_setting('levada.ids', true), ',', temporary, ':', id), true);
END $$;

-- told_id returns a key as a result has it: an integer as it is, and another text in quotes, so that no client reads 007 as 7.
-- It returns NULL for a text that is long, or that would need escapes inside other text.
CREATE OR REPLACE FUNCTION levada.told_id(key text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN CASE WHEN CASE WHEN key COLLATE "C" ~ '^(0|-?[1-9][0-9]{0,18})$' THEN key::numeric BETWEEN -9223372036854775808 AND 9223372036854775807 END THEN key
  WHEN key COLLATE "C" ~ '^[] !#-[^-~]{1,64}$' THEN '"' || key || '"' END;

-- note_key is note_id for a key of another type. It keeps a text in hexadecimal, which real_id refuses.
CREATE OR REPLACE FUNCTION levada.note_key(temporary text, key text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF levada.told_id(key) <> key THEN
    key := 'x' || encode(convert_to(key, 'UTF8'), 'hex');
  END IF;
  PERFORM set_config('levada.ids', concat(current_setting('levada.ids', true), ',', temporary, ':', key), true);
END $$;

-- real_key is real_id for a column that can hold any key.
CREATE OR REPLACE FUNCTION levada.real_key(temporary text) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT CASE WHEN starts_with(noted, 'x') THEN convert_from(decode(substr(noted, 2), 'hex'), 'UTF8') ELSE noted::bigint::text END
  FROM split_part(split_part(coalesce(current_setting('levada.ids', true), ''), ',' || temporary || ':', 2), ',', 1) noted);

-- next_id returns what an insert would give a serial or identity column.
DROP FUNCTION IF EXISTS levada.next_id_sql;
CREATE OR REPLACE FUNCTION levada.next_id(target text, name text) RETURNS bigint LANGUAGE sql
RETURN levada.draw_default(target::regclass, name)::bigint;

-- real_id fails if no id was noted, as when a trigger has dropped the row.
CREATE OR REPLACE FUNCTION levada.real_id(temporary text) RETURNS bigint LANGUAGE sql STABLE
RETURN split_part(split_part(coalesce(current_setting('levada.ids', true), ''), ',' || temporary || ':', 2), ',', 1)::bigint;

-- made_row takes the temporary id of the first row of each table, and a table and a real id for each row.
CREATE OR REPLACE FUNCTION levada.made_row(who text, id bigint, next_ids jsonb, pairs jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  temporary bigint;
  block     bigint;
  ids       text[];
BEGIN
  FOR i IN 0..CASE WHEN jsonb_typeof(pairs) = 'array' THEN jsonb_array_length(pairs) ELSE 0 END - 1 LOOP
    temporary := next_ids->>(pairs->i->>0);
    CONTINUE WHEN temporary IS NULL OR pairs->i->2 = 'false';
    next_ids := next_ids || jsonb_build_object(pairs->i->>0, temporary + 1);
    CONTINUE WHEN pairs->i->>1 IS NULL;
    ids := ids || ARRAY[temporary::text, pairs->i->>1];
    block := least(block, temporary / {{ids_per_block}});
  END LOOP;
  RETURN jsonb_build_array(who, id, block, jsonb_object(ids));
END $$;

DROP FUNCTION IF EXISTS levada.remember_ids(text, text, bigint, jsonb, jsonb), levada.keep_ids;
CREATE OR REPLACE FUNCTION levada.remember_ids(made_rows jsonb[], owners text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  number CONSTANT bigint := levada.ledger_number();
  whose  text;
BEGIN
  INSERT INTO levada.made
  SELECT r->>0, (r->1)::bigint, number, (r->2)::bigint, r->3 FROM unnest(made_rows) r WHERE r->2 <> 'null'
  ON CONFLICT (client, write) DO UPDATE SET (ledger, block, ids) = (excluded.ledger, excluded.block, excluded.ids);
  FOREACH whose IN ARRAY CASE WHEN FOUND THEN owners ELSE '{}' END LOOP
    whose := pg_advisory_xact_lock_shared(x'6c657669'::int, hashtext(whose))::text; -- for recall_ids
  END LOOP;
END $$;

-- keep_results is keep_result for all the writes of a transaction, of which those of a client are adjacent. A mutator comes
-- with its "result" and "ids", and row operations with what they have "inserted", whose ids note_id has.
CREATE OR REPLACE FUNCTION levada.keep_results(writes jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
  whos      text[] := '{}';
  entries   jsonb[];
  owners    text[];
  made_rows jsonb[];
  write     jsonb;
  pairs     jsonb[];
  result    text;
BEGIN
  FOR i IN 0..jsonb_array_length(writes) - 1 LOOP
    write := writes->i;
    pairs := '{}';
    FOR place IN 0..coalesce(jsonb_array_length(write->'inserted'), 0) - 1 LOOP
      pairs := pairs || jsonb_build_array(write#>ARRAY['inserted', place::text, '0'],
        levada.told_id(levada.real_key(write#>>ARRAY['inserted', place::text, '1'])));
    END LOOP;
    result := concat('{', '"origin":' || (write->'origin')::text || ',',
      coalesce(substr(write->>'result', 2), concat('"ids":', to_jsonb(pairs),
        CASE WHEN current_setting('levada.skipped', true) = 'on' THEN ',"skipped":true' END, '}')));
    IF octet_length(result) > {{most_result_bytes}} THEN
      RAISE program_limit_exceeded USING MESSAGE = 'the result of a write may have {{most_result_bytes}} bytes';
    ELSIF write ? 'first_ids' THEN
      made_rows := made_rows || levada.made_row(write->>'client', (write->'id')::bigint, write->'first_ids', coalesce(write->'ids', to_jsonb(pairs)));
    ELSIF write ? 'own' THEN -- for were_temporary alone, so it needs no real ids
      made_rows := made_rows || jsonb_build_array(write->'client', write->'id', (write->'own'->>0)::bigint / {{ids_per_block}},
        (SELECT jsonb_object_agg(id, NULL::text) FROM jsonb_array_elements_text(write->'own') id));
    END IF;
    IF current_setting('levada.key', true) <> '' THEN
      PERFORM levada.keep_keyed_result(result);
    END IF;
    IF whos[cardinality(whos)] IS DISTINCT FROM write->>'client' THEN
      whos := whos || (write->>'client');
    END IF;
    entries[cardinality(whos)] := coalesce(entries[cardinality(whos)], '[]')
      || jsonb_build_object('id', write->'id', 'code', 'saved', 'message', result);
  END LOOP;
  WITH kept AS (
    UPDATE levada.ledger SET rejected = rejected || entries[array_position(whos, client)] WHERE client = ANY(whos) RETURNING owner)
  SELECT array_agg(owner) INTO owners FROM kept;
  IF made_rows IS NOT NULL THEN
    PERFORM levada.remember_ids(made_rows, owners);
  END IF;
END $$;

-- undisguised gives back the escapes that keep_result has disguised.
CREATE OR REPLACE FUNCTION levada.undisguised(part json) RETURNS text LANGUAGE sql IMMUTABLE
RETURN replace(replace(part::text, E'\\/u', E'\\u'), E'\\//', E'\\/');

-- match_ids takes the result of a backend that has not matched its rows to the device's, and the names of those. It puts the id of
-- the row with the same label in the place of each, and marks the others as unmatched. It keeps the backend's labels from the client.
DROP FUNCTION IF EXISTS levada.vet_ids;
CREATE OR REPLACE FUNCTION levada.match_ids(result json, guessed jsonb) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  made    jsonb;
  by_name jsonb; -- the position in made of the one row that has a table and a name
  spare   jsonb; -- by table, how many more rows the backend has made than the device
  places   int[] := '{}';
  name    text;
BEGIN
  IF result->>'matched' = 'true' OR json_typeof(result->'ids') IS DISTINCT FROM 'array' THEN
    RETURN result;
  ELSIF result->>'ids' = '[]' AND coalesce(guessed, '[]') = '[]' THEN
    RETURN concat('{"ids":[]', ',"value":' || (result->'value')::text, '}');
  END IF;
  made := levada.undisguised(result->'ids');
  IF jsonb_typeof(guessed) = 'object' THEN -- the ticket is from a node that is yet to be upgraded
    guessed := '[]';
  END IF;
  IF guessed @? '$[*][2]' THEN -- a table has been renamed since the device guessed
    SELECT coalesce(jsonb_agg(coalesce(jsonb_set(pair, '{0}', called->(pair->>0)), pair) ORDER BY place), '[]') INTO made
    FROM jsonb_array_elements(made) WITH ORDINALITY pairs (pair, place),
      (SELECT jsonb_object_agg(g->>2, g->0) FROM jsonb_array_elements(guessed) g WHERE g->>2 IS NOT NULL) names (called);
  END IF;
  SELECT jsonb_object_agg(key, place) INTO by_name FROM (
    SELECT key, min(place) - 1 AS place
    FROM (SELECT *, row_number() OVER (PARTITION BY pair->>0 ORDER BY place) - 1 AS nth
          FROM jsonb_array_elements(made) WITH ORDINALITY pairs (pair, place)) numbered,
      unnest(ARRAY['#' || nth, encode(convert_to(nullif(pair->2, 'false') #>> '{}', 'UTF8'), 'hex')]) AS names (named),
      LATERAL (SELECT named || ' ' || (pair->>0) AS key) keys
    WHERE key IS NOT NULL GROUP BY key HAVING count(*) = 1) sole;
  SELECT jsonb_object_agg(target, more) INTO spare FROM (
    SELECT pair->>0 AS target, sum(one) AS more FROM (
      SELECT jsonb_array_elements(made), 1 UNION ALL SELECT jsonb_array_elements(guessed), -1) sides (pair, one)
    WHERE pair->>0 IS NOT NULL GROUP BY 1) counted;
  FOR i IN 0..coalesce(jsonb_array_length(guessed), 0) - 1 LOOP
    name := NULL;
    IF jsonb_typeof(guessed->i->1) = 'number' AND spare->(guessed->i->>0) = '0' THEN
      name := '#' || (guessed->i->>1);
    -- With more rows than the backend, a client could try many labels against a row that it may not read.
    ELSIF jsonb_typeof(guessed->i->1) = 'array' AND spare->(guessed->i->>0) >= '0' THEN
      SELECT string_agg(CASE WHEN jsonb_typeof(part) = 'string' THEN part #>> '{}'
        ELSE coalesce(encode(convert_to(made->(places[part::int + 1])->>1, 'UTF8'), 'hex'), '?') END, '' ORDER BY place)
      INTO name FROM jsonb_array_elements(guessed->i->1) WITH ORDINALITY parts (part, place);
    END IF;
    places := places || (by_name->>(name || ' ' || (guessed->i->>0)))::int;
  END LOOP;
  RETURN concat('{"ids":', coalesce((
    SELECT jsonb_agg(pair ORDER BY unmatched, place) FROM (
      SELECT jsonb_build_array(pair->0, levada.told_id(made->(places[place])->>1)), false, place
      FROM jsonb_array_elements(guessed) WITH ORDINALITY pairs (pair, place)
      UNION ALL
      SELECT jsonb_build_array(pair->0, levada.told_id(pair->>1)) || CASE WHEN guessed IS NULL THEN '[]' ELSE '[false]' END::jsonb, true, place
      FROM jsonb_array_elements(made) WITH ORDINALITY pairs (pair, place) WHERE array_position(places, place::int - 1) IS NULL
    ) matched (pair, unmatched, place)), '[]'), ',"value":' || (result->'value')::text, '}')::json;
END $$;

-- keep_result adds the result of the write that this transaction has claimed to its ledger row. The result is stored as
-- a string, so that jsonb neither expands its numbers nor refuses its escapes. It gains the write's origin, by which a
-- device that could not store that it had sent the write knows the result for its own.
-- Given the temporary id of the first row of each table, it also remembers the result's ids. Under "" is the argument of match_ids.
DROP FUNCTION IF EXISTS levada.keep_result(text, bigint, text);
CREATE OR REPLACE FUNCTION levada.keep_result(who text, id bigint, result text, first_ids jsonb = NULL) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  origin CONSTANT text := current_setting('levada.origin', true);
  whose  text;
  matched json;
BEGIN
  IF octet_length(result) > {{most_result_bytes}} THEN
    RAISE program_limit_exceeded USING MESSAGE = 'the result of a write may have {{most_result_bytes}} bytes';
  END IF;
  -- To take out one field, Postgres reads the escapes of all. It refuses some, so they are disguised meanwhile.
  matched := levada.match_ids(replace(replace(result, E'\\/', E'\\//'), E'\\u', E'\\/u')::json, first_ids->'');
  result := levada.undisguised(matched);
  IF origin <> '' THEN
    result := regexp_replace(result, '^[[:space:]]*[{](?=[[:space:]]*")', '{"origin":' || to_json(origin) || ',');
  END IF;
  UPDATE levada.ledger SET rejected = rejected || jsonb_build_object('id', id, 'code', 'saved', 'message', result)
  WHERE client = who AND last = id AND NOT rejected @> jsonb_build_array(jsonb_build_object('id', id))
    AND json_typeof(result::json) = 'object'
  RETURNING owner INTO whose;
  IF NOT FOUND THEN
    RAISE EXCEPTION 'levada.report takes one JSON object, after levada.claim has returned true in its transaction';
  ELSIF current_setting('levada.key', true) <> '' THEN
    PERFORM levada.keep_keyed_result(result);
  END IF;
  IF first_ids IS NULL THEN
    RETURN;
  END IF;
  PERFORM levada.remember_ids(ARRAY[levada.made_row(who, id, first_ids - '', levada.undisguised(matched->'ids')::jsonb)], ARRAY[whose]);
END $$;
