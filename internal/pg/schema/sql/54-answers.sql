-- A node has a row write wait by its schema. But it cannot know which names a mutator uses, so Postgres has one wait if it has
-- used a table in which a name has passed on.

create table if not exists levada.unanswered (name text primary key);

-- How many of a table's notes have raised, kept or settled a question. A mutator may have met one that is gone when it ends.
create table if not exists levada.question_turns (name text primary key, turns bigint not null);

create or replace function levada.turns_of_questions() returns bigint
language plpgsql stable set search_path = pg_catalog, pg_temp set enable_seqscan = on as $$
begin
  return (select coalesce(sum(turns), 0) from levada.question_turns);
end $$;

-- Keeps both in step with a table's note.
create or replace function levada.note_questions(of_name text, was jsonb, note jsonb) returns void
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off as $$
begin
  if levada.has_questions(note) then
    insert into levada.unanswered values (of_name) on conflict do nothing;
  elsif levada.has_questions(was) then
    delete from levada.unanswered where name = of_name;
  else
    return;
  end if;
  insert into levada.question_turns as t values (of_name, 1) on conflict (name) do update set turns = t.turns + 1;
end $$;

create or replace function levada.has_questions(note jsonb) returns boolean
language plpgsql immutable set search_path = pg_catalog, pg_temp as $$
begin
  return (note->'wanted' <> 'null' and (note->'names' ? 'rival' or note @? '$.names.passed[*]' or exists (
    select from jsonb_each(note->'names'->'labels') where note->'admitted' ? key and value @? '$.passed[*]'))) is true;
end $$;

-- Whether the catalog has a name of a table's note for another column or label than the note has.
create or replace function levada.may_have_passed(names jsonb) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return exists (
      select from pg_attribute where attrelid = (names->>'oid')::oid and attnum > 0 and names->'owners' ? attname
        and not names->'parts' @> jsonb_build_array(jsonb_build_object('name', attname, 'number', attnum)))
    or exists (
      select from jsonb_each(names->'labels') where value->'oid' <> '0' and value->'parts' <> levada.labels_roll((value->>'oid')::oid)->'parts');
end $$;

-- The enums in which a label has been renamed since this transaction's snapshot. Postgres reads a label by its latest catalog, and
-- no lock holds off a rename.
create or replace function levada.relabelled_unseen() returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  return (
    select jsonb_agg(enumtypid::bigint) from pg_enum, cast(pg_snapshot_xmax(pg_current_snapshot())::text as bigint) next
    where case when not xmax = 0 then
      pg_xact_status((next + ((xmax::text::bigint - next) << 32 >> 32))::text::xid8) = 'committed' end);
end $$;

-- Nodes and backends take its error for a passing one. The locks are slow to read, so that is done only while a question is open,
-- or if the notes may lag, for want of event triggers or of a new snapshot.
create or replace function levada.expect_answers() returns void
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = on set jit = off as $$
declare
  -- levada.triggered would take three times as long as all the rest.
  polled constant boolean := not exists (select from pg_event_trigger where evtname = 'levada_ddl' and evtenabled = 'A');
  unseen constant jsonb := case when not levada.reads_afresh() then levada.relabelled_unseen() end;
begin
  if nullif(current_setting('levada.question_turns', true), '')::bigint <> levada.turns_of_questions() then
    raise lock_not_available using message = 'a name was given to something else, or given back, while this mutator ran';
  elsif not polled and unseen is null and not exists (select from levada.unanswered) then
    return;
  elsif exists (
    select from levada.synced where name = any (array(
      select name from levada.watched
      where name <> 'levada.ledger' and relation = any (array(select relation from pg_locks where pid = pg_backend_pid()))))
      and (levada.has_questions(note) or polled and levada.may_have_passed(note->'names')
        or exists (select from jsonb_path_query(note, '$.names.labels.*.oid') enum where unseen @> enum)))
  then
    raise lock_not_available using message =
      'a migration has given a name in a table that this mutator uses to something else; see levada status';
  end if;
end $$;

-- A mutator that has failed has no locks left to tell which tables it used. So none is rejected if any question has been open
-- since it began. The node gives a count from before that, and learns the present one from the error.
create or replace function levada.expect_no_questions(turns bigint) returns void
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = on set jit = off as $$
begin
  if turns <> levada.turns_of_questions() or exists (select from levada.unanswered) or not levada.triggered() and exists (
    select from levada.synced where name <> 'levada.ledger' and note->'wanted' <> 'null' and levada.may_have_passed(note->'names'))
  then
    raise lock_not_available using table = 'question_turns', detail = levada.turns_of_questions(), message =
      'a mutator has failed, perhaps since a migration has given a name to something else; see levada status';
  end if;
end $$;
