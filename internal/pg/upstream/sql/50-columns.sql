-- The columns of a note's shape that are kept from clients, by the name that they have or by one that they had.
create or replace function levada.withheld(note jsonb) returns setof jsonb
language sql immutable set search_path = pg_catalog, pg_temp as $$
  select c from jsonb_path_query(note, '$.shape.columns[*]') c
  where note->'wanted'->'exclude' ? (c->>'name') or note->'renamed' ? (c->>'name')
$$;

-- If an excluded column has gone, with its table or alone, any new column may have taken over its values. Until the table
-- again has every excluded name, only the columns that were synced before are cleared. It is null if all are.
create or replace function levada.cleared(note jsonb, shape jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return case
  when jsonb_path_query_array(shape, '$.columns[*].name') @> coalesce(note->'wanted'->'exclude', '[]') then null
  when note->'cleared' <> 'null' then note->'cleared'
  when exists (
    select from levada.withheld(note) c where note->'shape'->'oid' is distinct from shape->'oid'
      or not shape->'columns' @> jsonb_build_array(jsonb_build_object('number', c->'number')))
  then jsonb_path_query_array(note, '$.shape.columns[*].name') - array(select c->>'name' from levada.withheld(note) c) end;

-- The names that a table's excluded columns have, or may have, in its next shape. A column is followed by its number,
-- unless the table is another or may have been restored, which leaves its names in their order and can lower the numbers.
-- Another table may also have brought back a dropped column that was excluded, or left out of a list that has since gone.
drop function if exists levada.renamed;
create function levada.renamed(note jsonb, shape jsonb, cleared jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return case when not shape ? 'columns' then note->'renamed' else (
  select jsonb_agg(later->'name') from jsonb_path_query(shape, '$.columns[*]') later
  where (note->'wanted'->'exclude' ? (later->>'name')) is not true and (not cleared ? (later->>'name') or case
    when note->'shape'->'oid' = shape->'oid'
      and (jsonb_path_query_array(note, '$.shape.columns[*].name') <> jsonb_path_query_array(shape, '$.columns[*].name')
        or note->'shape'->'columns'->-1->'number' < shape->'columns'->-1->'number')
    then later->'number' in (select c->'number' from levada.withheld(note) c)
    else note->'renamed' ? (later->>'name') end
    or (note->'dropped' ? (later->>'name') or note->'unlisted' ? (later->>'name') and not note->'wanted' ? 'columns')
      and note->'shape'->'oid' is distinct from shape->'oid')) end;

-- The names that have been excluded, and that a table's next shape lacks. A backup may still have those columns.
create or replace function levada.dropped(note jsonb, shape jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return (
  select jsonb_agg(distinct name)
  from unnest(array[note->'dropped', note->'renamed', note->'wanted'->'exclude']) names,
    jsonb_path_query(names, '$[*] ? (@ != null)') name
  where not jsonb_path_query_array(shape, '$.columns[*].name') @> name);

-- The same for the names that a list of columns has left out. A table that is away has not lost those, nor does a rename lose one.
create or replace function levada.unlisted(note jsonb, shape jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return (
  select jsonb_agg(distinct name) from (
    select jsonb_path_query(note, '$.unlisted[*] ? (@ != null)')
    union all select c->'name' from jsonb_path_query(note, '$.shape.columns[*]') c
    where shape ? 'columns' and not note->'wanted'->'columns' @> (c->'name')
      and not shape @> jsonb_build_object('oid', note->'shape'->'oid',
        'columns', jsonb_build_array(jsonb_build_object('number', c->'number')))) names(name)
  where not jsonb_path_query_array(shape, '$.columns[*].name') @> name);

-- For each column family with a read rule that is still wanted as it was, the other names that its values have in the
-- table's next shape. Its columns are followed as excluded ones are. So is a column that was computed from them, and no longer is.
create or replace function levada.strayed(note jsonb, wanted jsonb, shape jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp as $$
  select jsonb_agg(jsonb_build_object('family', family, 'names', names))
  from jsonb_path_query(note, '$.wanted.rules.families[*] ? (exists(@.read)).columns') family,
    levada.renamed(note - '{dropped,unlisted}'::text[] || jsonb_build_object('wanted', jsonb_build_object('exclude', family), 'renamed',
      coalesce((select s->'names' from jsonb_path_query(note, '$.strayed[*]') s
        where s->'family' = family), '[]') || (
        select coalesce(jsonb_agg(c->'name'), '[]') from jsonb_path_query(note, '$.shape.columns[*]') c
        where c->'sources' ?| array(select jsonb_array_elements_text(family))
          and not jsonb_path_query_array(note, '$.wanted.rules.families[*].columns[*]') ? (c->>'name')
          and shape->'columns' @> jsonb_build_array(jsonb_build_object('number', c->'number', 'generated', false)))),
      shape, null) names
  where names <> 'null' and family in (select jsonb_path_query(wanted, '$.rules.families[*] ? (exists(@.read)).columns'))
$$;

