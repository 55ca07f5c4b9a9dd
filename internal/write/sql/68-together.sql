-- In a transaction that mutators share, the backend sets each one's claims for its statements. At other times the setting is no
-- JSON, so whatever reads it fails, and the mutators are then run singly. An empty setting would pass for a signed-out user.
CREATE OR REPLACE FUNCTION levada.withhold_claims() RETURNS text LANGUAGE sql
RETURN set_config('{{claims_setting}}', 'this transaction is shared by several users', true);

-- claim_together is levada.claim for mutators that share a transaction. ledger.Together describes its argument.
CREATE OR REPLACE FUNCTION levada.claim_together(tickets jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  a CONSTANT jsonb := tickets->'advance';
BEGIN
  IF 'ok' <> (CASE WHEN jsonb_array_length(a) <= 7
    THEN levada.advance_all((a->>0)::text[], (a->>1)::bigint[], (a->>2)::bigint[], (a->>3)::bigint[], (a->>4)::text[],
      (a->>5)::text[], nullif(a->>6, '')::jsonb)
    ELSE levada.advance_from(a->>0, a->>1, (a->>2)::bigint, (a->>3)::bigint, (a->>4)::bigint, NULL, a->>6, (a->>7)::int,
      (a->>8)::int, (a->>9)::bigint, coalesce(a->>10, ''), nullif(a->>11, '')::jsonb) END)
  THEN
    RETURN false;
  END IF;
  FOR i IN 0..jsonb_array_length(tickets->'sessions') - 1 LOOP
    IF NOT levada.has_session((tickets->'sessions'->>i)::text[]) THEN
      PERFORM levada.expect('no_session');
    END IF;
  END LOOP;
  PERFORM levada.withhold_claims();
  RETURN true;
END $$;

-- report_together ends such a transaction. It fails, with the table's name as the detail, if a table that was written could
-- have let one write notice another, or has a say in sessions, which were tested only at the start.
CREATE OR REPLACE FUNCTION levada.report_together(tickets jsonb, report jsonb) RETURNS void
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  name    text;
  deletes boolean;
BEGIN
  PERFORM levada.withhold_claims();
  FOR name, deletes IN SELECT value->>'table', value->'deletes' FROM jsonb_array_elements(report->'written') LOOP
    IF levada.is_active(name::regclass, CASE WHEN deletes THEN 'delete' ELSE 'insert' END)
      OR name::regclass IN (SELECT to_regclass(value) FROM jsonb_array_elements_text(tickets->'guarded'))
    THEN
      RAISE EXCEPTION USING ERRCODE = '{{verdict_state}}', MESSAGE = 'levada: active', DETAIL = name;
    END IF;
  END LOOP;
  -- As the ledger's trigger does for a mutator that runs by itself.
  PERFORM levada.expect_tables(may_be_gone => true), levada.expect_answers();
  PERFORM levada.keep_results(report->'results') WHERE report->'results' <> '[]';
END $$;
