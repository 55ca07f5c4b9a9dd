-- A node has a row write wait by its schema. But it cannot know which names a mutator uses, so Postgres has one wait if it has
-- used a table in which a name has passed on.

create table if not exists levada.unanswered (name text primary key);

-- Keeps that list in step with a table's note.
create or replace function levada.note_questions(of_name text, was jsonb, note jsonb) returns void
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off as $$
begin
  if levada.has_questions(note) then
    insert into levada.unanswered values (of_name) on conflict do nothing;
  elsif levada.has_questions(was) then
    delete from levada.unanswered where name = of_name;
  end if;
end $$;

create or replace function levada.has_questions(note jsonb) returns boolean
language plpgsql immutable set search_path = pg_catalog, pg_temp as $$
begin
  return (note->'wanted' <> 'null' and (note->'names' ? 'rival' or note @? '$.names.passed[*]' or exists (
    select from jsonb_each(note->'names'->'labels') where note->'admitted' ? key and value @? '$.passed[*]'))) is true;
end $$;

-- Nodes and backends take its error for a passing one. The locks are slow to read, so that is done only while a question is open.
create or replace function levada.expect_answers() returns void
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = on set jit = off as $$
begin
  if not exists (select from levada.unanswered) then
    return;
  elsif exists (
    select from levada.unanswered join levada.synced using (name) join levada.watched using (name) join pg_locks using (relation)
    where pid = pg_backend_pid() and levada.has_questions(note)) -- a restore may have brought back other notes
  then
    raise lock_not_available using message =
      'a migration has given a name in a table that this mutator uses to something else, and it waits for levada apply --reassign';
  end if;
end $$;
