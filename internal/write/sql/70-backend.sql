-- read_ticket returns a ticket's write id, settled id, time of issue, most rows, owner, origin, client and runs.
-- What follows a "~" is the write's first temporary ids, as JSON in hexadecimal. After a second comes the test of its session,
-- and after a third its premise. After a fourth come its token's claims, in base 64 since those can be long, and after a fifth
-- anything says that the write keeps failing.
CREATE OR REPLACE FUNCTION levada.read_ticket(ticket text) RETURNS text[] LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  plain CONSTANT text := substr(split_part(ticket, '~', 1), strpos(ticket, '@') + 1);
  parts CONSTANT text[] := string_to_array(plain, ':');
  whose CONSTANT text[] := CASE WHEN starts_with(ltrim(parts[4], '0123456789'), '/') THEN string_to_array(parts[4], '/') END;
BEGIN
  IF plain !~ '^[0-9]+:[0-9]+:-?[0-9]+:.' THEN
    RAISE EXCEPTION 'levada.claim takes the "ticket" of the request, unchanged';
  END IF;
  RETURN ARRAY[parts[1], parts[2], parts[3], whose[1], whose[2], whose[3],
    array_to_string(parts[CASE WHEN whose IS NULL THEN 4 ELSE 5 END:], ':'), coalesce(whose[4], '')];
END $$;

-- ticket_part returns the text that follows a ticket's nth "~", or NULL.
CREATE OR REPLACE FUNCTION levada.ticket_part(ticket text, n int) RETURNS text LANGUAGE sql STABLE
RETURN convert_from(decode(nullif(split_part(ticket, '~', n + 1), ''), 'hex'), 'UTF8');

-- together returns the JSON of a ticket that stands for several writes, and otherwise NULL.
CREATE OR REPLACE FUNCTION levada.together(ticket text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN substr(ticket, nullif(strpos(ticket, '@{'), 0) + 1);

-- limit_time has Postgres end a backend's transaction once the node has stopped waiting for it. The transaction holds its
-- client's lock, so a backend that froze or lost its power would otherwise stop that client's writes for good.
-- Shorter limits stay as they are. Postgres has transaction_timeout from version 17.
CREATE OR REPLACE FUNCTION levada.lower_limit(name text, most int) RETURNS text LANGUAGE sql
RETURN CASE WHEN current_setting(name, true)::interval NOT BETWEEN interval '1 ms' AND most * interval '1 ms'
  THEN set_config(name, most::text, true) END;

CREATE OR REPLACE FUNCTION levada.limit_time() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  most   CONSTANT int := coalesce(nullif(current_setting('levada.timeout_ms', true), '')::int, {{backend_timeout_ms}});
  unused CONSTANT text := concat(levada.lower_limit('idle_in_transaction_session_timeout', most),
    levada.lower_limit('statement_timeout', most), levada.lower_limit('transaction_timeout', most));
BEGIN
END $$;

-- claim and report are all that an app's backend may change with Levada's rights.
CREATE OR REPLACE FUNCTION levada.claim(ticket text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  parts text[];
  place CONSTANT text := CASE WHEN strpos(ticket, '@') > 0 THEN split_part(ticket, '@', 1) END;
  unused text;
BEGIN
  IF starts_with(ticket, '?') THEN -- see expect_session
    RETURN levada.still_has_session(substr(ticket, 2)::text[], '.again');
  END IF;
  -- A request that was held across a restart or a restore may be of a write whose outcome has been taken back.
  -- Or the backend reaches another server than the node. False would have it answer "done", and the node reject the write.
  IF split_part(place, '.', 1)::bigint <> {{history}} OR nullif(split_part(place, '.', 2), '')::bigint NOT IN (0, {{ledger}})
  THEN
    RAISE EXCEPTION 'the ticket is for another server, or from before a restart or a restore: the write waits'
      USING ERRCODE = 'cannot_connect_now', HINT = 'If this lasts, connect the backend to the database that Levada follows.';
  END IF;
  IF nullif(split_part(place, '.', 3), '') <> (SELECT encode(convert_to(applied, 'UTF8'), 'hex') FROM levada.meta) THEN
    RAISE lock_not_available USING MESSAGE = 'the node has yet to hear of the latest levada apply, so the write waits';
  END IF;
  -- @levada/server commits with this cursor. It outlives a COMMIT that fails late or is cancelled, and behind a pooler only
  -- the session's next transaction can close it. Only one that has a snapshot declares it.
  IF levada.has_snapshot() THEN
    IF EXISTS (SELECT FROM pg_cursors WHERE name = 'levada_check') THEN
      EXECUTE 'CLOSE levada_check';
    END IF;
  END IF;
  unused := set_config('levada.question_turns', levada.turns_of_questions()::text, true); -- for levada.expect_answers
  IF levada.together(ticket) IS NOT NULL THEN
    unused := concat(levada.hurry(), levada.limit_time());
    RETURN levada.claim_together(levada.together(ticket)::jsonb);
  END IF;
  unused := set_config('levada.mutating', 'on', true); -- for the ledger's trigger
  parts := levada.read_ticket(ticket);
  IF 'ok' <> levada.advance_from(
    parts[6], parts[7], parts[1]::bigint, parts[2]::bigint, parts[3]::bigint, NULL, parts[5], parts[4]::int,
    runs => parts[8], premise => levada.ticket_part(ticket, 3)::jsonb)
  THEN
    RETURN false;
  END IF;
  unused := concat(levada.limit_time(),
    set_config('{{claims_setting}}', convert_from(decode(split_part(ticket, '~', 5), 'base64'), 'UTF8'), true));
  IF split_part(ticket, '~', 3) <> '' THEN
    PERFORM levada.expect_session(levada.ticket_part(ticket, 2)::text[],
      mark => hashtext(parts[1] || ':' || parts[7]) & x'7fffffff'::int, keeps_failing => split_part(ticket, '~', 6) <> '');
  END IF;
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION levada.report(ticket text, result text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
  parts text[];
BEGIN
  IF levada.together(ticket) IS NOT NULL THEN
    PERFORM levada.report_together(levada.together(ticket)::jsonb, result::jsonb);
    RETURN;
  END IF;
  parts := levada.read_ticket(ticket);
  PERFORM levada.keep_result(parts[7], parts[1]::bigint, result, levada.ticket_part(ticket, 1)::jsonb);
END $$;

-- A backend that acts as its user calls many functions, which a database's default privileges may keep from PUBLIC.
-- One that has only its caller's rights gives nothing away.
DO $$
DECLARE
  name regprocedure;
BEGIN
  FOR name IN
    SELECT oid FROM pg_proc WHERE pronamespace = 'levada'::regnamespace AND pg_has_role(proowner, 'USAGE')
      AND (NOT prosecdef OR proname = 'statement_named') AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
      AND NOT has_function_privilege('public', oid, 'EXECUTE')
  LOOP
    EXECUTE format('GRANT EXECUTE ON FUNCTION %s TO PUBLIC', name);
  END LOOP;
END $$;

REVOKE ALL ON FUNCTION levada.advance, levada.advance_from, levada.retire, levada.evict, levada.admit_run, levada.keep_result,
  levada.keep_statements, levada.keep_session_test, levada.has_session, levada.expect_session, levada.still_has_session, levada.retest_session,
  levada.refuse_cover, levada.queue_look, levada.looks_at_once, levada.standing, levada.latest_standing, levada.look_anew,
  levada.claim_together, levada.report_together, levada.note_held, levada.note_skipped, levada.objection,
  levada.note_saved, levada.leave_trail, levada.note_unsaved, levada.outcome_of_key, levada.take_key, levada.keep_keyed_result,
  levada.advance_all, levada.keep_results, levada.remember_ids, levada.forget_ids, levada.recall_ids, levada.claim(text), levada.report FROM PUBLIC;
