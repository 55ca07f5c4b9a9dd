-- A column is synced only if its table's note admits it. These are the note's fields, by the columns' present names:
--   admitted  for each column that may be synced, the name by which the configuration knows it
--   excluded  the same for each column that the configuration keeps from clients
--   lapsed    the names in the list whose columns have gone, and which are therefore no misspellings
--   strayed   see levada.strayed
--   guarded   whether the table has ever had a column that was not admitted
--   blind     the table came from a backup, and is closed until it is known which of its columns were synced
--   renamed   the columns that are not admitted, under the name by which installation 26's tailers withhold them
-- A column that is neither admitted nor excluded waits for a configuration to name it.

-- What is known of the columns of tables that have no configuration, so that one which gets it back is not taken for new.
create table if not exists levada.shelved (
  name text primary key,
  note jsonb not null
);

drop function if exists levada.strayed, levada.unlisted, levada.dropped, levada.renamed, levada.cleared, levada.withheld;

-- An object with these names as both its keys and its values.
create or replace function levada.name_map(names jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return (select coalesce(jsonb_object_agg(name, name), '{}') from jsonb_array_elements_text(names) name);

-- Takes an object whose keys are columns of one shape, and gives each entry its column's name in the next. A column is
-- followed by its number, or into a copy (48-copies.sql). Both shapes must be of one catalog: see levada.renumbered.
create or replace function levada.follow(entries jsonb, was jsonb, shape jsonb) returns jsonb
language sql stable set search_path = pg_catalog, pg_temp
return coalesce(case when was->'oid' = shape->'oid'
  then (
    select jsonb_object_agg(later->>'name', entries->(earlier->>'name'))
    from jsonb_path_query(was, '$.columns[*]') earlier
    join jsonb_path_query(shape, '$.columns[*]') later on later->'number' = earlier->'number'
    where entries ? (earlier->>'name'))
  else (
    select jsonb_object_agg(value, entries->key)
    from jsonb_each_text(levada.names_in_copy(jsonb_path_query_array(was, '$.columns[*].name'), (shape->>'oid')::oid, shape->'columns'))
    where entries ? key) end, '{}');

-- For each column family with a read rule that is still wanted as it was, the other names that its values have in the
-- table's next shape: those of its renamed columns, and of a column that was computed from them and no longer is.
create function levada.strayed(last jsonb, was jsonb, wanted jsonb, shape jsonb) returns jsonb
language sql stable set search_path = pg_catalog, pg_temp as $$
  select jsonb_agg(jsonb_build_object('family', family, 'names', names))
  from jsonb_path_query(last, '$.wanted.rules.families[*] ? (exists(@.read)).columns') family,
    lateral (
      select jsonb_agg(name) from jsonb_object_keys(levada.follow(levada.name_map(family
        || coalesce((select s->'names' from jsonb_path_query(last, '$.strayed[*]') s where s->'family' = family), '[]')
        || (select coalesce(jsonb_agg(c->'name'), '[]') from jsonb_path_query(was, '$.columns[*]') c
          where c->'sources' ?| array(select jsonb_array_elements_text(family))
            and not jsonb_path_query_array(last, '$.wanted.rules.families[*].columns[*]') ? (c->>'name')
            and shape->'columns' @> jsonb_build_array(jsonb_build_object('number', c->'number', 'generated', false)))),
        was, shape)) name
      where not family ? name) found(names)
  where names is not null and family in (select jsonb_path_query(wanted, '$.rules.families[*] ? (exists(@.read)).columns'))
$$;

-- Those fields for a table's next note, given its last note, if any, and its next configuration, shape and names (52-names.sql).
-- Without names, each name that has passed to another column counts as reassigned, which is what a file by itself means.
drop function if exists levada.admit(jsonb, jsonb, jsonb);
create or replace function levada.admit(last jsonb, wanted jsonb, shape jsonb, names jsonb default null) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  listed jsonb := wanted->'columns';
  unwanted jsonb := coalesce(wanted->'exclude', '[]');
  present jsonb := jsonb_path_query_array(shape, '$.columns[*].name');
  passed constant jsonb := coalesce(names->'passed', '[]');
  answered constant jsonb := coalesce(names->'answered', last->'names'->'passed', '[]');
  admitted jsonb := '{}';
  excluded jsonb;
  strayed jsonb;
  was jsonb;      -- the last shape that had columns
  moved boolean;  -- it is from another catalog
  same_table boolean;
  old jsonb;      -- those of its columns that are left,
  kept jsonb;     -- those of them that were admitted,
  barred jsonb;   -- and those that were excluded
  named jsonb;    -- the names that the list has gained, or that now mean another column
  taken jsonb;    -- the names in the list that stand for a column which has been renamed
  exposed text[]; -- the columns with a family's hidden values that no family answers for any more
  takes_all boolean;
  takes_new boolean;
  withheld jsonb;
  lapsed jsonb;
  c text;
begin
  if not shape ? 'columns' then
    return '{}'; -- the last note's fields stand while the table is away
  end if;
  if coalesce(last->'wanted', 'null') = 'null' or not last ? 'admitted' then
    last := (select note from levada.shelved where name = wanted->>'name');
  elsif wanted <> last->'wanted' and shape <> last->'shape' then
    -- A migration that has no note yet ran under the last configuration. It must not matter who sees it first.
    last := last || levada.admit(last, last->'wanted', shape, names)
      || jsonb_build_object('shape', shape, 'names', jsonb_build_object('place', levada.catalog_name()));
  end if;
  was := coalesce(nullif(last->'shape', '{}'), last->'known');
  moved := was is not null and last->'names'->'place' is distinct from levada.catalog_name();
  same_table := was->'oid' = shape->'oid' and not moved;
  if moved then
    was := levada.renumbered(was, shape);
  end if;
  old := levada.follow(levada.name_map(jsonb_path_query_array(was, '$.columns[*].name')), was, shape);
  kept := levada.follow(last->'admitted', was, shape);
  barred := levada.follow(last->'excluded', was, shape);
  if moved then -- A place is enough to hide a column. To sync one, its name must agree.
    kept := kept - array(select name from jsonb_object_keys(kept) name where not last->'admitted' ? name);
    old := old - array(select key from jsonb_each_text(old) where key <> value);
    barred := barred || levada.follow(last->'excluded', '{}', shape);
  end if;
  named := coalesce(listed, '[]') - array(
    select name from jsonb_array_elements_text(last->'wanted'->'columns') name where not answered ? name);
  strayed := levada.strayed(last, was, wanted, shape);

  select coalesce(jsonb_object_agg(name, case when unwanted ? name then name else barred->>name end), '{}') into excluded
  from jsonb_array_elements_text(present) name where unwanted ? name or unwanted ? (barred->>name) and not named ? name;

  if last->'strayed' <> 'null' then
    exposed := array(
      select name from jsonb_object_keys(
        levada.follow(levada.name_map(jsonb_path_query_array(last, '$.strayed[*].names[*]')), was, shape)) name
      where not (jsonb_path_query_array(coalesce(strayed, '[]'), '$[*].names[*]')
        || jsonb_path_query_array(wanted, '$.rules.families[*].columns[*]')) ? name);
    kept := kept - exposed
      - array(select x->>'name' from jsonb_array_elements(shape->'columns') x where x->'sources' ?| exposed);
  end if;
  if listed is not null then -- a former name stands for its column only until another has it for good
    kept := kept - array(select key from jsonb_each_text(kept) where key <> value and present ? value and not passed ? value);
  end if;
  select coalesce(jsonb_agg(value), '[]') into taken from jsonb_each(kept) where not listed ? key and not excluded ? key;

  -- A table that is configured for the first time, and without a list, is named with the columns that it then has.
  takes_all := last is null or wanted ? 'sync_new_columns' and (last->'wanted' ? 'sync_new_columns') is false;
  -- A new column may have the values of an excluded one that has gone. Another table may be a backup that has it still.
  takes_new := wanted ? 'sync_new_columns' and jsonb_path_query_array(excluded, '$.*') @> unwanted
    and (same_table or last->'guarded' = 'false');

  for c in select name from jsonb_array_elements_text(present) name where not excluded ? name loop
    if (case when listed is null
      then kept ? c or answered ? c or takes_all or takes_new and (not old ? c or barred ? c)
      else listed ? c and (kept ? c or not taken ? c) end)
    then
      admitted := admitted || jsonb_build_object(c, c);
    elsif listed ? (kept->>c) then
      admitted := admitted || jsonb_build_object(c, kept->c);
    end if;
  end loop;
  withheld := present - array(select jsonb_object_keys(admitted));
  select jsonb_agg(name) into lapsed from jsonb_array_elements_text(listed) name
  where (jsonb_path_query_array(last, '$.admitted.*') ? name or last->'lapsed' ? name)
    and not jsonb_path_query_array(admitted, '$.*') ? name;
  return jsonb_build_object('admitted', admitted, 'excluded', excluded, 'strayed', strayed, 'renamed', withheld,
    'lapsed', lapsed, 'guarded', (last->'guarded' = 'true') is true or withheld <> '[]')
    || case when last ? 'blind' and levada.lists_columns(wanted) then '{"blind": false}'::jsonb else '{}' end;
end $$;

-- Installations before 27 noted the columns to withhold. Every other column that they list is synced, and stays so.
update levada.synced set note = note - '{cleared,dropped,unlisted}'::text[] || (
  select jsonb_build_object(
    'admitted', levada.name_map(jsonb_agg(c) filter (where synced)),
    'excluded', coalesce(jsonb_object_agg(c, excluded_as) filter (where excluded_as is not null), '{}'),
    'guarded', (not bool_and(synced) or note->'dropped' <> 'null' or note->'unlisted' <> 'null') is true)
  from jsonb_array_elements_text(
      jsonb_path_query_array(coalesce(nullif(note->'shape', '{}'), note->'known'), '$.columns[*].name')) c,
    lateral (select
      (not note->'wanted'->'columns' ? c or note->'wanted'->'exclude' ? c or note->'renamed' ? c) is not true,
      case when note->'wanted'->'exclude' ? c then c when note->'renamed' ? c then note->'wanted'->'exclude'->>0 end
    ) status(synced, excluded_as))
where not note ? 'admitted' and (note->'shape' ? 'columns' or note->'known' ? 'columns');

