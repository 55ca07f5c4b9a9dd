-- The columns of a table and the labels of an enum are both a set of named parts. A "roll" says what apps mean by each name:
--   oid       the table's or the enum's
--   parts     its parts in their order, each with a name, and a number that no rename changes
--   owners    for each name under which a part has been synced, that part's present name, or null once it is dropped
--   later     for each former name, the names that its part has had since, in their order. Its apps mean what theirs do.
--   passed    the names that another part has than their owner. Nothing may use those until the operator reassigns them.
--   replaced  the names that stand for another part than at the last apply, so that no rule may use them until the next
--   borrowed  those of them whose part has been synced under another name
--   answered  the names that this very note reassigns
--   trail     in a migration's own note, the present name of each part, by its name at the last commit

-- Changes with any restore of a whole dump, which gives the tables other OIDs, and closes the gaps between their columns' numbers.
create or replace function levada.catalog_name() returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return to_jsonb(concat_ws(' ', levada.place(), to_regclass('levada.ledger')::oid));
end $$;

create or replace function levada.columns_roll(shape jsonb) returns jsonb
language plpgsql immutable set search_path = pg_catalog, pg_temp as $$
begin
  return jsonb_build_object('oid', shape->'oid', 'parts', (
    select coalesce(jsonb_agg(jsonb_build_object('name', c->'name', 'number', c->'number')), '[]')
    from jsonb_array_elements(shape->'columns') c));
end $$;

-- An enum can only gain labels, and each gets a higher OID. So a label's rank by OID numbers it as a column is numbered.
create or replace function levada.labels_roll(enum oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return jsonb_build_object('oid', enum::bigint, 'parts', (
    select coalesce(jsonb_agg(jsonb_build_object('name', enumlabel, 'number', number) order by enumsortorder), '[]')
    from (select *, row_number() over (order by oid) number from pg_enum where enumtypid = enum) labels
    where levada.legible(enumlabel)));
end $$;

-- A dump's restore makes every table and type before the ledger's key.
create or replace function levada.is_restored(object oid) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (object < (select indexrelid from pg_index where indrelid = to_regclass('levada.ledger') and indisprimary)) is not false;
end $$;

-- The next name of each part of a roll, by its last one. Another enum takes over by names, and another table as a copy.
--
-- "moved" says that the roll is from another catalog. pg_upgrade keeps OIDs and numbers. A dump's restore numbers the parts
-- in their order, and may happen to give the same OID.
drop function if exists levada.successors(jsonb, jsonb, boolean);
create function levada.successors(was jsonb, now jsonb, moved boolean) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  numbers constant int[] := array(select jsonb_path_query(was, '$.parts[*].number')::int);
  highest constant int := (select max(number) from unnest(numbers) number);
  by_number boolean := was->'oid' = now->'oid';
  by_place boolean := false;
  originals constant jsonb := jsonb_path_query_array(was, '$.parts[*].name');
  in_copy jsonb := levada.name_map(originals);
begin
  if moved then
    select by_number and count(*) filter (where l->'number' = e->'number') >= count(*) filter (where l->'number' = to_jsonb(place))
      and not exists (select from jsonb_path_query(now, '$.parts[*].number') n where n::int < highest and n::int <> all (numbers))
    into by_number
    from jsonb_array_elements(was->'parts') with ordinality earlier(e, place)
    join jsonb_array_elements(now->'parts') l on l->'name' = e->'name';
    by_place := not by_number and (was->'oid' = now->'oid' or levada.is_restored((now->>'oid')::oid));
  end if;
  if (by_number or by_place) is not true and levada.knows_copy(was, now) then
    in_copy := levada.names_in_copy(originals, (now->>'oid')::oid, now->'parts');
  end if;
  return (
    select coalesce(jsonb_object_agg(e->>'name', l->'name'), '{}')
    from jsonb_array_elements(was->'parts') with ordinality earlier(e, place) join jsonb_array_elements(now->'parts') l
      on case when by_number then e->'number' when by_place then to_jsonb(place) else in_copy->(e->>'name') end
        = l->case when by_number or by_place then 'number' else 'name' end
    -- A name that is still there can at worst raise a question. One that has gone needs more proof: a dump's notes may lack a
    -- migration, and a gap that has stayed may be that of a column which was dropped after the restore.
    where moved is not true or now->'parts' @> jsonb_build_array(jsonb_build_object('name', e->'name'))
      or (by_place or highest = cardinality(numbers)) and not exists ( -- a column that nothing has touched since the restore
        select from pg_attribute a, pg_index i
        where (attrelid, attnum) = ((now->>'oid')::oid, (l->>'number')::int) and indrelid = to_regclass('levada.ledger') and indisprimary
          and age(a.xmin) >= age(i.xmin)));
end $$;

-- The same, given also the roll of this transaction's last note, if any. A copy takes over by the names as they were by then.
create or replace function levada.successors_since(was jsonb, pending jsonb, now jsonb, moved boolean) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  if (pending ? 'trail') is not true or was->'oid' = now->'oid' and not moved then
    return levada.successors(was, now, moved);
  end if;
  return (
    select coalesce(jsonb_object_agg(key, step->value), '{}')
    from jsonb_each_text(pending->'trail'), levada.successors(pending, now, false) step where step ? value);
end $$;

-- The original's roll, if it has outlasted its copy's arrival. A poll has no last note, and nor has a table that has left its name.
create or replace function levada.roll_of_original(was jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  now constant jsonb := jsonb_build_object('oid', was->'origin', 'passed', was->'passed', 'parts', (
    select jsonb_agg(jsonb_build_object('name', attname, 'number', attnum) order by attnum) from pg_attribute
    where attrelid = (was->>'origin')::oid and attnum > 0 and not attisdropped and levada.legible(attname)));
begin
  return case when now->'parts' <> 'null' then
    now || jsonb_build_object('trail', levada.successors(was || jsonb_build_object('oid', was->'origin'), now, false)) end;
end $$;

-- A table's shape from another catalog, with the OID and the numbers that it has in this one.
create or replace function levada.renumbered(was jsonb, shape jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  successors constant jsonb := levada.successors(levada.columns_roll(was), levada.columns_roll(shape), true);
begin
  return was || jsonb_build_object('oid', shape->'oid', 'columns', (
    select coalesce(jsonb_agg(e || jsonb_build_object('number', coalesce(l->'number', '0'))), '[]')
    from jsonb_array_elements(was->'columns') e
    left join jsonb_array_elements(shape->'columns') l on l->'name' = successors->(e->>'name')));
end $$;

-- Whether the operator's answers, which are a list of names or true for all, have this one.
create or replace function levada.reassigns(answers jsonb, name text) returns boolean
language sql immutable set search_path = pg_catalog, pg_temp
return (answers = 'true' or answers ? name) is true;

-- Takes a roll from one commit to the next. The answers are null unless this is an apply, and name a part after the prefix.
-- To drop the owner of a name that has passed answers nothing: the apps that mean it are still there.
create or replace function levada.next_roll(was jsonb, now jsonb, successors jsonb, prefix text, answers jsonb) returns jsonb
language plpgsql immutable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  present constant jsonb := levada.name_map(jsonb_path_query_array(now, '$.parts[*].name'));
  -- The names that now come to stand for another part. Each takes along those that its former part had before it.
  handed constant jsonb := (
    select coalesce(jsonb_object_agg(name, true), '{}') from jsonb_each_text(was->'owners') o(name, last_name)
    where present ? name and successors->>last_name is distinct from name
      and (not successors ? coalesce(last_name, '') and (was->'passed' ? name) is not true or levada.reassigns(answers, prefix || name)));
begin
  return now || (
    select jsonb_build_object(
      'owners', coalesce(jsonb_object_agg(name, meant) filter (where borne or meant is not null or answers is null), '{}'),
      'later', coalesce(jsonb_object_agg(name, case when meant is null then since else since - meant || to_jsonb(meant) end)
        filter (where meant <> name or meant is null and answers is null), '{}'),
      'passed', coalesce(jsonb_agg(name order by name) filter (where passed), '[]'),
      'answered', coalesce(jsonb_agg(name order by name) filter (where asked and not passed), '[]'),
      'replaced', coalesce(jsonb_agg(name order by name) filter (where case
        when answers is null then was->'replaced' ? name or handed ? name or heir is not null and borne else passed end), '[]'),
      'borrowed', coalesce(jsonb_agg(name order by name) filter (where case when answers is not null then passed
        when handed ? name then exists (select from jsonb_each_text(was->'owners') where successors->>value = name)
        else was->'borrowed' ? name end), '[]'))
    from jsonb_each_text(was->'owners') o(name, last_name)
      left join lateral (
        select next, place from jsonb_array_elements_text(was->'later'->name) with ordinality l(next, place)
        where handed ? next order by place limit 1) h(heir, heir_place) on true,
      lateral (select present ? name, coalesce(heir, successors->>last_name), (
        select coalesce(jsonb_agg(next order by place), '[]') from jsonb_array_elements(was->'later'->name) with ordinality l(next, place)
        where (place > heir_place) is not true)) a(borne, owner, since),
      lateral (select borne and owner is distinct from name and (owner is not null or was->'passed' ? name) is true) b(asked),
      lateral (select asked and not levada.reassigns(answers, prefix || name)) c(passed),
      lateral (select case when borne and not passed then name else owner end) d(meant));
end $$;

-- Enters in a roll the names under which its parts are now synced.
create or replace function levada.enrol(roll jsonb, names jsonb) returns jsonb
language plpgsql immutable set search_path = pg_catalog, pg_temp as $$
begin
  return jsonb_set(roll, '{owners}', levada.name_map(names) || (roll->'owners'));
end $$;
