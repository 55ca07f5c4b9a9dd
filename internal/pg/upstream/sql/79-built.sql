-- A mutator that is given 15 may build the key 'INV-15' from it. The column's default says which key a number stands for.

-- The keys that a row of levada.numbered has made from those of some numbers that its sequence has given. There are none
-- unless nextval is the default's only volatile call, so this uses nothing up.
create or replace function levada.build_keys(n record, numbers bigint[]) returns setof text
language plpgsql set search_path = pg_catalog, pg_temp set standard_conforming_strings = on as $$
declare
  nextval_call constant text := $x$\mnextval\('((?:[^']|'')*)'::regclass\)$x$;
  draw text;
  around text[];
  used regclass;
begin
  if array(select p.oid from levada.defaults(n.relation), levada.calls(expression::text) id join pg_proc p on p.oid = id
    where column_name = n.attname and provolatile = 'v') <> array['nextval'::regproc::oid]
  then
    return;
  end if;
  draw := levada.draw_default_sql(n.relation, n.attname);
  around := regexp_split_to_array(draw, nextval_call);
  used := replace(substring(draw, nextval_call), '''''', ''''); -- levada.numbered lacks the sequence of a domain's default
  numbers := array(select given from unnest(numbers) given, pg_sequence, sign(seqincrement::numeric) way
    where seqrelid = used and way * given between way * seqstart and (select levada.drawn(used)));
  if cardinality(around) = 2 and numbers <> '{}' then
    return query select levada.as_key(unnest(levada.ask_table(n.relation, format(
      'select array(%s given %s from pg_catalog.unnest(%L::pg_catalog.int8[]) given)', around[1], around[2], numbers))::text[]));
  end if;
exception when lock_not_available or deadlock_detected then
  raise;
when others then
  return; -- the default works only in the app's own sessions
end $$;

-- Those of some keys whose rows have one of some texts in each column of a unique index.
create or replace function levada.named_keys(n record, keys text[], texts text[]) returns setof text
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return query select unnest(levada.ask_table(n.relation, format(
    'select pg_catalog.array_agg(levada.as_key(%I::pg_catalog.text)) from %s where %1$I = any (%3$L) and (%4$s)',
    n.attname, n.relation::regclass, keys, string_agg(test, ' or ')))::text[])
  from (
    select string_agg(format('%I::pg_catalog.text = any (%L)', attname, texts), ' and ') test
    from pg_index join pg_attribute on attrelid = indrelid and attnum = any (indkey[0:indnkeyatts - 1])
    where indrelid = n.relation and indisunique and indexprs is null and indpred is null and keys <> '{}' group by indexrelid) tests
  having count(*) > 0;
end $$;

-- Adds to the answer of levada.doubt_arguments the keys that a mutator may build from its whole numbers. "sent" has its texts in
-- hex, with real ids in place of temporary ones. A row that those name outright is judged by that name, and not by a number beside it.
create or replace function levada.with_built_keys(doubts jsonb, sent text[]) returns jsonb
language plpgsql strict set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  ended constant bigint := levada.end_of((doubts->>'cuts')::bigint[]);
  numbers constant bigint[] := array(
    select distinct given::bigint from jsonb_array_elements_text(doubts->'texts') given where given ~ '^-?[0-9]{1,18}$');
  n record;
  keys text[];
  built text[] := '{}';
begin
  for n in select numbered.*, c.id from levada.computed c, levada.numbered_in(array[c.name], array[c.relation]) numbered
    where numbers <> '{}' and doubts->'cols' @> to_jsonb(c.id) and numbered.attnum = c.attnum
  loop
    keys := array(select made from levada.build_keys(n, numbers) made where made is not null and coalesce(
      (select since >= ended or gone is not null from levada.computed_key where (col, key) = (n.id, made)),
      (select levada.has_ordered_ids(n)))); -- or only a scan could find it
    built := built || array(select unnest(keys) except select unnest(levada.keys_in(doubts))
      except select levada.named_keys(n, keys, array(select levada.from_hex(unnest(sent)))));
  end loop;
  doubts := doubts || jsonb_build_object('built', built);
  return case when built = '{}' then doubts else doubts || jsonb_build_object('present', levada.present(doubts)) end;
end $$;
