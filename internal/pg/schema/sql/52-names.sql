-- Devices keep the names of tables and columns for months. So a note's field "names" says what apps mean by each name under
-- which the table has synced anything. It is the roll of the table's columns (51-successors.sql), with these further fields:
--   former   pairs of a former name that still stands for its column, and that column's present name
--   labels   by column, the roll of its enum, whose name is "type"
--   name     the table's, in the configuration
--   known    the other names by which the configuration has known this very table
--   tables   those of them that still stand for it, since the configuration has them for no other table
--   rival    the table that apps may mean by this one's name. Nothing may use the name until the operator reassigns it.
--   usurped  the name has stood for another table since the last apply, so the rules are not this table's
--   place    the levada.catalog_name under which its OIDs and numbers hold
--   key      the schema and the name of the table's primary key, by which the table is known after a restore
--   before   in a migration's own note, all of this as of the last commit, since what a transaction undoes has never been
--   writer   that migration's transaction

-- What is known of the tables that have left their names, for the note that finds one under another.
create table if not exists levada.departed (
  relation oid primary key,
  note     jsonb not null
);

drop function if exists levada.positioned, levada.predecessor, levada.takes_name, levada.cede_names,
  levada.names(jsonb, jsonb, jsonb, jsonb);

-- The field for a note of an installation before 43. That kept every owner that a name had had, and asked about none.
create or replace function levada.upgraded_names(note jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  shape constant jsonb := coalesce(nullif(note->'shape', '{}'), note->'known');
  old constant jsonb := note->'names';
  own_name constant text := note->'wanted'->>'name';
begin
  if (shape ? 'columns') is not true then
    return null;
  end if;
  return levada.columns_roll(shape) || jsonb_build_object('name', own_name, 'place', old->'place',
    'owners', levada.name_map(jsonb_path_query_array(note, '$.admitted.keyvalue().key', silent => true)) || (
      select coalesce(jsonb_object_agg(name, owner), '{}') from (
        select pair->>0, case when old->'reused' ? (pair->>0) and not jsonb_path_query_array(shape, '$.columns[*].name') ? (pair->>0)
          then null else coalesce(min(pair->>1) filter (where pair->0 <> pair->1), min(pair->>1)) end
        from jsonb_path_query(old, 'strict $.former[*]', silent => true) pair
        group by 1 having count(pair->>1) > 0) o(name, owner)),
    'known', (
      select coalesce(jsonb_agg(former), '[]') from jsonb_array_elements_text(old->'tables') former
      where (old->'ceded' ? former) is not true or levada.is_wanted(former)))
    || jsonb_strip_nulls(jsonb_build_object('rival', (
      select min(relation::bigint) from levada.departed d
      where old->'taken' ? own_name and d.note->'wanted'->>'name' = own_name and relation <> (shape->>'oid')::oid
        and (levada.is_table(relation) or old->'place' <> levada.catalog_name()))));
end $$;

create or replace function levada.is_wanted(of_name text) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp set enable_seqscan = off as $$
begin
  return exists (select from levada.synced where name = of_name and note->'wanted' <> 'null');
end $$;

-- A note's names as of the last commit.
create or replace function levada.committed_names(note jsonb) returns jsonb
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return case
    when (note->'names' ? 'parts') is not true then levada.upgraded_names(note)
    when note->'names'->>'writer' = pg_current_xact_id_if_assigned()::text then note->'names'->'before'
    else (note->'names') - '{before,writer}'::text[] end;
end $$;

-- The present OID of the table that has these names. It is null if a restore has left no way to tell.
create or replace function levada.table_of_names(names jsonb, place jsonb) returns oid
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  if names->'place' = place then
    return names->>'oid';
  end if;
  return (
    select indrelid from pg_namespace n join pg_class c on relnamespace = n.oid join pg_index on indexrelid = c.oid
    where (nspname, relname) = ((names->'key'->>0)::name, (names->'key'->>1)::name));
end $$;

-- The names that a table had when it was last synced, under whatever name. It is null for one that never was.
create or replace function levada.own_names(of_table oid, arriving_at text, place jsonb) returns jsonb
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
begin
  return coalesce((
    select names from levada.watched w join levada.synced using (name), levada.committed_names(note) names
    where w.relation = of_table and name <> arriving_at and names->'place' = place and (names->>'oid')::oid = of_table limit 1), (
    select levada.committed_names(note) from levada.departed
    where relation = of_table and coalesce(note->'place', note->'names'->'place') = place));
end $$;

-- The names from which a table goes on, when it comes to a name in the configuration. "was" is what that name had. A table
-- that has never been synced, and takes the place of one that still is, is a copy of that.
create or replace function levada.names_on_arrival(was jsonb, wanted_name text, unlisted boolean, arrival oid, place jsonb) returns jsonb
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  own constant jsonb := levada.own_names(arrival, wanted_name, place);
  stranger constant boolean := (own->>'name' <> wanted_name) is true;
  owner constant oid := coalesce((was->>'rival')::oid, levada.table_of_names(was, place));
  returned constant boolean := (owner = arrival) is true;
  passed constant boolean := not returned and (was ? 'rival' or (stranger or unlisted) and levada.is_table(owner)) is true;
  names jsonb := case when stranger or returned then coalesce(own, was) else was end;
begin
  if stranger then
    names := names || jsonb_build_object('known', (coalesce(own->'known', '[]') - (own->>'name')
      || case when own ? 'rival' then '[]' else own->'name' end) - wanted_name);
  elsif not returned and owner is not null then
    names := names - 'oid' || jsonb_build_object('place', place); -- which has it go by names
  end if;
  return names - '{rival,usurped}'::text[] || jsonb_strip_nulls(jsonb_build_object('rival', case when passed then owner::bigint end,
    'usurped', nullif(was ? 'usurped' or stranger and was is not null and not returned and not passed, false)));
end $$;

-- The rolls of the enums in a table's columns. One goes on only in a column that has been synced.
create or replace function levada.next_labels(was jsonb, shape jsonb, successors jsonb, moved boolean, answers jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  return (
    select coalesce(jsonb_object_agg(c->>'name', jsonb_build_object('type', enum->'name') || levada.enrol(
      levada.next_roll(roll, now, levada.successors(roll, now, moved), (enum->>'name') || '.', answers),
      jsonb_path_query_array(now, '$.parts[*].name'))), '{}')
    from jsonb_array_elements(shape->'columns') c,
      jsonb_path_query_first(c, 'strict $.type.** ? (@.enum == true)') enum,
      lateral (select coalesce((select key from jsonb_each(successors) where value = c->'name'), c->>'name')) p(last_name),
      lateral (select case when was->'owners' ? last_name then was->'labels'->last_name end,
        levada.labels_roll((enum->>'relation')::oid) where enum is not null offset 0) rolls(roll, now));
end $$;

-- That field for a table's next note, but for what levada.with_admitted adds. "answers" is as for levada.next_roll.
create or replace function levada.next_names(last jsonb, wanted jsonb, shape jsonb, exact boolean, answers jsonb) returns jsonb
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  place constant jsonb := levada.catalog_name();
  committed constant jsonb := levada.committed_names(last);
  had constant oid := last->'shape'->>'oid';
  has constant oid := shape->>'oid';
  owner constant oid := levada.table_of_names(committed, place);
  was jsonb := committed;
  now jsonb;
  moved boolean;
  successors jsonb;
begin
  if had is not null and owner is distinct from has and levada.is_table(owner) then
    delete from levada.departed where not levada.is_table(relation);
    insert into levada.departed values (owner, jsonb_build_object('names', committed, 'place', place))
    on conflict (relation) do update set note = excluded.note;
  end if;
  if not shape ? 'columns' then
    return committed;
  elsif had is distinct from has or owner is distinct from has then
    was := levada.names_on_arrival(committed, wanted->>'name', coalesce(last->'wanted', 'null') = 'null', has, place);
  end if;
  moved := was->'place' is distinct from place;
  now := levada.columns_roll(shape);
  successors := levada.successors(was, now, moved);
  return levada.next_roll(was, now, successors, (wanted->>'name') || '.', answers) || jsonb_build_object(
    'name', wanted->'name', 'place', place, 'labels', levada.next_labels(was, shape, successors, moved, answers),
    'known', coalesce(was->'known', '[]'), 'tables', levada.standing_names(was->'known'), 'key', levada.spelled((
      select jsonb_build_array(nspname, relname) from pg_index join pg_class c on c.oid = indexrelid
      join pg_namespace n on n.oid = relnamespace where indrelid = has and indisprimary)))
    || jsonb_strip_nulls(jsonb_build_object('rival', was->'rival',
      'usurped', case when answers is null then was->'usurped' when was ? 'rival' then 'true' end))
    || case when exact and committed is not null then jsonb_build_object('before', committed, 'writer', pg_current_xact_id()::text)
      else '{}' end;
end $$;

-- Those of a table's former names that the configuration has for no other table.
create or replace function levada.standing_names(known jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (select coalesce(jsonb_agg(name), '[]') from jsonb_array_elements_text(known) name where not levada.is_wanted(name));
end $$;

-- Completes the result of levada.next_names, given the columns that the note admits.
create or replace function levada.with_admitted(names jsonb, admitted jsonb) returns jsonb
language plpgsql immutable set search_path = pg_catalog, pg_temp as $$
begin
  if admitted is null then
    return names;
  end if;
  names := levada.enrol(names, jsonb_path_query_array(admitted, '$.keyvalue().key'));
  return names || jsonb_build_object('former', (
    select coalesce(jsonb_agg(jsonb_build_array(name, owner) order by name), '[]') from jsonb_each_text(names->'owners') o(name, owner)
    where name <> owner and not names->'passed' ? name));
end $$;

-- All in a table's names that waits for an apply.
create or replace function levada.unsettled_names(names jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return coalesce(jsonb_path_query_array(names, '$.passed[*]') || jsonb_path_query_array(names, '$.replaced[*]')
  || jsonb_path_query_array(names, '$.labels.*.passed[*]') || jsonb_path_query_array(names, '$.labels.*.replaced[*]')
  || jsonb_path_query_array(names, '$.usurped'), '[]');

-- Notes a table with some fields of its names changed. A null takes a field away.
create or replace function levada.amend_names(of_name text, fields jsonb) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  perform levada.renote(name, jsonb_build_object('names', (levada.committed_names(note) || fields)
    - array(select key from jsonb_each(fields) where value = 'null')), false)
  from levada.synced where name = of_name;
end $$;

-- Follows a change of the configuration, which alone can show that one table's former name is another's. It returns the
-- tables' names that the answers have reassigned.
create or replace function levada.settle_table_names(answers jsonb) returns setof text
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  t record;
begin
  for t in
    select distinct on (former) former, s.note->'names'->'oid' owner
    from levada.synced s, jsonb_array_elements_text(s.note->'names'->'known') former
    where s.note->'wanted' <> 'null'
      and (select note->'wanted' <> 'null' and not note->'names' ? 'rival' from levada.synced where name = former)
    order by former, s.name
  loop
    perform levada.amend_names(t.former, jsonb_build_object('rival', t.owner));
  end loop;
  for t in
    select name from levada.synced
    where note->'wanted' <> 'null' and note->'names' ? 'rival' and levada.reassigns(answers, name) order by name
  loop
    update levada.departed d set note = jsonb_build_object('place', coalesce(note->'place', note->'names'->'place'), 'names', (
      select jsonb_set(names, '{known}', coalesce(names->'known', '[]') - t.name)
        || case when names->>'name' = t.name then '{"rival": 0}'::jsonb else '{}' end -- the name is not to follow it
      from levada.committed_names(d.note) names));
    perform levada.amend_names(name, jsonb_build_object('known', (note->'names'->'known') - t.name))
    from (select * from levada.synced where note->'names'->'known' ? t.name order by name) former_owners;
    perform levada.amend_names(t.name, '{"rival": null, "usurped": null}');
    return next t.name;
  end loop;
  perform levada.renote(name, '{}', false) from (
    select name from levada.synced
    where note->'wanted' <> 'null' and note->'names'->'tables' <> levada.standing_names(note->'names'->'known') order by name) outdated;
  delete from levada.unanswered u where not exists (select from levada.synced s where s.name = u.name and levada.has_questions(note));
end $$;
