-- Devices keep the names of tables and columns for months. So a note's field "names" says what apps mean by each name under
-- which the table has synced anything. It is the roll of the table's columns (51-successors.sql), with these further fields:
--   former   pairs of a former name that still stands for its column, and that column's present name, or a later one that has passed
--   labels   by column, the roll of its enum, whose name is "type"
--   name     the table's, in the configuration
--   known    the other names by which the configuration has known this very table
--   tables   those of them that still stand for it, since the configuration has them for no other table
--   inherits the rival's names from before it had this one, which go wherever this one goes
--   rival    the table that apps may mean by this one's name. Nothing may use the name until the operator reassigns it.
--   usurped  the name has stood for another table since the last apply, so the rules are not this table's
--   place    the levada.catalog_name under which its OIDs and numbers hold
--   key      the schema and the name of the table's primary key, by which the table is known after a restore
--   before   in a migration's own note, all of this as of the last commit, since what a transaction undoes has never been
--   writer   that migration's transaction
--   origin   and the table whose roll it has gone on from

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
  present constant jsonb := jsonb_path_query_array(shape, '$.columns[*].name');
  own_name constant text := note->'wanted'->>'name';
begin
  if (shape ? 'columns') is not true then
    return null;
  end if;
  return levada.columns_roll(shape) || jsonb_build_object('name', own_name, 'place', old->'place', 'later', (
      -- The order of a column's former names is lost. One that no column has now is taken to be older than one that has passed on.
      select jsonb_object_agg(pair->>0, (
        select coalesce(jsonb_agg(other->0), '[]') || (pair->1) from jsonb_array_elements(old->'former') other
        where other->1 = pair->1 and other->0 <> pair->0 and present ? (other->>0) and not present ? (pair->>0)))
      from jsonb_path_query(old, 'strict $.former[*] ? (@[1] != null)', silent => true) pair),
    'owners', levada.name_map(jsonb_path_query_array(note, '$.admitted.keyvalue().key', silent => true)) || (
      select coalesce(jsonb_object_agg(name, owner), '{}') from (
        select pair->>0, case when old->'reused' ? (pair->>0) and not present ? (pair->>0)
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
    else (note->'names') - '{before,writer,origin,trail}'::text[] end;
end $$;

-- The table whose primary key has the name that these names know, if it has come with the restore.
create or replace function levada.table_of_key(names jsonb) returns oid
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    select indrelid from pg_namespace n join pg_class c on relnamespace = n.oid join pg_index on indexrelid = c.oid
    where (nspname, relname) = ((names->'key'->>0)::name, (names->'key'->>1)::name) and levada.is_restored(indrelid));
end $$;

-- The present OID of the table that has these names, or null. After a restore it is known by its key, or else as the published
-- table that has come with the restore, and whose name the configuration lacks. It is 0 if that may be one of several.
create or replace function levada.table_of_names(names jsonb, place jsonb) returns oid
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  keyed oid;
begin
  if names is null or names->'place' = place then
    return names->>'oid';
  end if;
  keyed := levada.table_of_key(names);
  return coalesce(keyed, (
    with listed as (
      select name, note->'names' own, c.oid from levada.synced left join (pg_class c join pg_namespace n on n.oid = relnamespace)
        on (nspname, relname) = ((note->'wanted'->>'namespace')::name, (note->'wanted'->>'relation')::name) and levada.is_restored(c.oid)
      where note->'wanted' <> 'null'),
    lost as (
      select name, jsonb_path_query_array(own, '$.parts[*].name') columns from listed
      where oid is null and own->'place' <> place and levada.table_of_key(own) is null),
    strays as (
      select prrelid, (select jsonb_agg(attname order by attnum) from pg_attribute where attrelid = prrelid and attnum > 0) columns
      from pg_publication_rel join pg_publication p on p.oid = prpubid join pg_class c on c.oid = prrelid
      where pubname = 'levada' and relnamespace <> 'levada'::regnamespace and levada.is_restored(prrelid)
        and not exists (select from listed where prrelid in (oid, levada.table_of_key(own)))),
    pairs as (
      select name, prrelid, count(*) over (partition by name) + count(*) over (partition by prrelid) = 2 sole
      from lost join strays on strays.columns @> lost.columns or (select count(*) from lost) + (select count(*) from strays) = 2)
    select coalesce((select prrelid from pairs where sole and name = names->>'name'), 0)
    where exists (table strays) and exists (select from lost where name = names->>'name')));
end $$;

-- The names that a table had when it was last synced, under whatever name. It is null for one that never was.
create or replace function levada.own_names(of_table oid, arriving_at text, place jsonb) returns jsonb
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  return coalesce((
    select names from levada.watched w join levada.synced using (name), levada.committed_names(note) names
    where w.relation = of_table and name <> arriving_at and names->'place' = place and (names->>'oid')::oid = of_table limit 1), (
    select levada.committed_names(note) from levada.departed
    where relation = of_table and coalesce(note->'place', note->'names'->'place') = place), (
    select levada.committed_names(note) from levada.departed
    where note->'place' <> place and levada.table_of_key(note->'names') = of_table and not exists ( -- whose names are later
      select from levada.synced s where s.note->'wanted' <> 'null' and levada.table_of_key(levada.committed_names(s.note)) = of_table)
    limit 1));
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
  passed constant boolean := not returned and (was ? 'rival' or owner = 0 or (stranger or unlisted) and levada.is_table(owner)) is true;
  usurps constant boolean := stranger and was is not null and not returned and not passed;
  names jsonb := case when stranger or returned then coalesce(own, was) else was end;
begin
  if stranger then
    names := names || jsonb_build_object('known', (case when usurps then coalesce(was->'known', '[]') else '[]' end
      || coalesce(own->'known', '[]') - (own->>'name')
      || case when own ? 'rival' then '[]' else own->'name' end) - wanted_name);
  elsif not returned and owner is not null then
    names := names - 'oid' || jsonb_build_object('place', place, 'origin', names->'oid'); -- which has it go by names
    if passed and not was ? 'rival' then
      names := names - 'known';
    end if;
  end if;
  return names - '{rival,inherits,usurped}'::text[] || jsonb_strip_nulls(jsonb_build_object(
    'rival', case when passed then owner::bigint end, 'inherits', case when passed then coalesce(was->'inherits', was->'known') end,
    'usurped', nullif(was ? 'usurped' or usurps, false)));
end $$;

-- The rolls of the enums in a table's columns. One goes on only in a column that has been synced.
-- If the column stops being an enum, its roll stands still until an apply. A rule would then take any text for a label, so the
-- column counts as replaced if it has been "relabelled" since the last apply.
-- "pending" is the names in this transaction's last note, if they have gone on from "was".
drop function if exists levada.next_labels(jsonb, jsonb, jsonb, boolean, jsonb);
create or replace function levada.next_labels(was jsonb, pending jsonb, shape jsonb, successors jsonb, moved boolean, answers jsonb)
returns jsonb language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  return (
    select coalesce(jsonb_object_agg(c->>'name', next || jsonb_build_object(
      'type', coalesce(enum->'name', roll->'type'), 'trail', trail, 'relabelled', relabelled)
      || case when enum is null and relabelled then jsonb_build_object('replaced', c->'name' || '[]') else '{}' end), '{}')
    from jsonb_array_elements(shape->'columns') c,
      jsonb_path_query_first(c, 'strict $.type.** ? (@.enum == true)') enum,
      lateral (select coalesce((select key from jsonb_each(successors) where value = c->'name'), c->>'name')) p(last_name),
      lateral (select case when was->'owners' ? last_name then was->'labels'->last_name end,
        pending->'labels'->coalesce(pending->'trail'->>last_name, last_name)) r(roll, step),
      lateral (select case when enum is null then jsonb_build_object('oid', 0, 'parts', coalesce(step, roll)->'parts')
        else levada.labels_roll((enum->>'relation')::oid) end where enum is not null or roll is not null offset 0) n(now),
      levada.successors_since(roll, step, now, moved) trail,
      levada.enrol(levada.next_roll(roll, now, trail, coalesce(enum->>'name', roll->>'type') || '.', answers),
        jsonb_path_query_array(now, '$.parts[*].name')) next,
      lateral (select answers is null and (roll->'relabelled' = 'true'
        or exists (select from jsonb_each_text(trail) where key <> value)) is true) l(relabelled)
    where enum is not null or answers is null or next @? '$.passed[*]');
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
  pending jsonb := case when last->'names'->>'writer' = pg_current_xact_id()::text then last->'names' end;
  origin jsonb;
  now jsonb;
  moved boolean;
  successors jsonb;
begin
  if had is not null and owner is distinct from has and levada.is_table(owner) then
    delete from levada.departed
    where case when note->'place' <> place then levada.table_of_key(note->'names') is null else not levada.is_table(relation) end;
    insert into levada.departed values (owner, jsonb_build_object('names', committed, 'place', place))
    on conflict (relation) do update set note = excluded.note;
    delete from levada.first_names where relation = owner;
  end if;
  if not shape ? 'columns' then
    return coalesce(pending, committed);
  elsif had is distinct from has or owner is distinct from has then
    was := levada.names_on_arrival(committed, wanted->>'name', coalesce(last->'wanted', 'null') = 'null', has, place);
  end if;
  moved := was->'place' is distinct from place;
  now := levada.columns_roll(shape);
  origin := coalesce(was->'origin', was->'oid');
  pending := case when pending->'origin' = origin then pending end;
  if was ? 'origin' and committed->'place' = place and pending->'oid' is distinct from now->'oid' then
    successors := levada.successors_since(was, coalesce(levada.roll_of_original(was), pending), now, moved);
  else
    successors := levada.successors_since(was, pending, now, moved);
  end if;
  now := levada.next_roll(was, now, successors, (wanted->>'name') || '.', answers);
  if was ? 'origin' and answers is null then
    now := jsonb_set(now, '{replaced}', now->'replaced' || levada.reordered(was, now));
  end if;
  return now || jsonb_build_object(
    'name', wanted->'name', 'place', place, 'labels', levada.next_labels(was, pending, shape, successors, moved, answers),
    'known', coalesce(was->'known', '[]'), 'tables', levada.standing_names(was), 'key', levada.spelled((
      select jsonb_build_array(nspname, relname) from pg_index join pg_class c on c.oid = indexrelid
      join pg_namespace n on n.oid = relnamespace where indrelid = has and indisprimary)))
    || jsonb_strip_nulls(jsonb_build_object('rival', was->'rival', 'inherits', was->'inherits',
      'usurped', case when answers is null then was->'usurped' when was ? 'rival' then 'true' end))
    || case when exact and committed is not null then jsonb_build_object(
      'before', committed, 'writer', pg_current_xact_id()::text, 'origin', origin, 'trail', successors) else '{}' end;
end $$;

-- The former names that stand for a table: those that it has had since the last that the configuration has for another, and
-- those that wait with it for the operator's word.
drop function if exists levada.standing_names;
create function levada.standing_names(names jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    select coalesce(jsonb_agg(name), '[]') from (
      select name, bool_or(levada.is_wanted(name)) over (order by place desc)
      from jsonb_array_elements_text(names->'known') with ordinality k(name, place)
      union select name, levada.is_wanted(name) from jsonb_array_elements_text(names->'inherits') name order by 1) all_names(name, lost)
    where not lost);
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
    select coalesce(jsonb_agg(jsonb_build_array(name, goes_by) order by name), '[]')
    from jsonb_each_text(names->'owners') o(name, owner), coalesce((
      select next from jsonb_array_elements_text(names->'later'->name) next where names->'passed' ? next limit 1), owner) goes_by
    where name <> goes_by and not names->'passed' ? name));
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
    select distinct on (former) former, s.note->'names'->'oid' owner,
      array(select jsonb_array_elements_text(s.note->'names'->'known') limit place - 1) earlier
    from levada.synced s, jsonb_array_elements_text(s.note->'names'->'known') with ordinality k(former, place)
    where s.note->'wanted' <> 'null'
      and (select note->'wanted' <> 'null' and not note->'names' ? 'rival' from levada.synced where name = former)
    order by former, s.name
  loop
    perform levada.amend_names(name, jsonb_build_object('rival', t.owner, 'inherits', t.earlier, 'known', (note->'names'->'known') - t.earlier))
    from levada.synced where name = t.former;
  end loop;
  for t in
    select name, array(select jsonb_array_elements_text(note->'names'->'inherits')) inherits from levada.synced
    where note->'wanted' <> 'null' and note->'names' ? 'rival' and levada.reassigns(answers, name) order by name
  loop
    update levada.departed d set note = jsonb_build_object('place', coalesce(note->'place', note->'names'->'place'), 'names', (
      select jsonb_set(names, '{known}', coalesce(names->'known', '[]') - t.name - t.inherits)
        || case when names->>'name' = t.name then '{"rival": 0}'::jsonb else '{}' end -- the name is not to follow it
      from levada.committed_names(d.note) names));
    perform levada.amend_names(name, jsonb_build_object('known', (note->'names'->'known') - t.name - t.inherits))
    from (select * from levada.synced where note->'names'->'known' ? t.name order by name) former_owners;
    perform levada.amend_names(name, '{"rival": null, "inherits": null, "usurped": null}'
      || jsonb_build_object('known', to_jsonb(t.inherits) || (note->'names'->'known') - t.inherits))
    from levada.synced where name = t.name;
    return next t.name;
  end loop;
  perform levada.renote(name, '{}', false) from (
    select name from levada.synced
    where note->'wanted' <> 'null' and note->'names'->'tables' <> levada.standing_names(note->'names') order by name) outdated;
  delete from levada.unanswered u where not exists (select from levada.synced s where s.name = u.name and levada.has_questions(note));
end $$;
