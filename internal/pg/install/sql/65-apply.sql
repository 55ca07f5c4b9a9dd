-- Stores a configuration, and returns the names of the tables for which it is another. One that is only being
-- stored again keeps the time at which it was applied.
--
-- An operator's apply has answers, as for levada.next_roll. It means the names as the catalog has them now, so it may change
-- a table whose configuration it leaves as it was.
drop function if exists levada.want(jsonb), levada.want(jsonb, bigint);
create or replace function levada.want(tables jsonb, applied_at bigint default null, answers jsonb default null) returns setof text
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  place constant jsonb := levada.catalog_name();
  due text[];
  changed text[] := '{}';
  differs boolean := false;
  t record;
begin
  perform from levada.meta for no key update; -- or two at once could leave a mixture
  update levada.applied set at = coalesce(applied_at, greatest(at + 1, extract(epoch from clock_timestamp()) * 1e6))
  returning at into applied_at;
  insert into levada.synced select wanted->>'name', '{"wanted": null}' from jsonb_array_elements(tables) wanted
  on conflict do nothing;
  due := array(
    select name from levada.synced left join jsonb_array_elements(tables) wanted on wanted->>'name' = name
    where note->'wanted' <> coalesce(wanted, 'null') or answers is not null and wanted is not null and (
      levada.unsettled_names(note->'names') <> '[]' or note->'names'->'place' <> place
      or name in (select r.name from levada.restamped() r) and levada.table_shape(wanted) <> note->'shape'));
  begin -- An open migration is waited for here, and not later, when every delivery would wait too.
    perform from levada.synced where name = any (due) order by name for no key update;
    raise sqlstate 'LV003'; -- which lets go of the rows, since levada.lock_vouched must come first
  exception when sqlstate 'LV003' then
  end;
  perform levada.renote(name, '{}', false) from ( -- a table that was renamed after a restore leaves its names for the next note
    select name from levada.synced where name = any (due) and note->'wanted' <> 'null' and note->'names'->'place' <> place
      and levada.table_of_names(note->'names', place) is distinct from (levada.table_shape(note->'wanted')->>'oid')::oid order by name) s;
  for t in
    select name, wanted, note->'wanted' <> coalesce(wanted, 'null') other, levada.unsettled_names(note->'names') unsettled
    from levada.synced left join jsonb_array_elements(tables) wanted on wanted->>'name' = name where name = any (due) order by name
  loop
    perform levada.renote(t.name,
      jsonb_build_object('wanted', t.wanted) || jsonb_strip_nulls(jsonb_build_object('answers', answers)), false);
    differs := differs or t.other;
    if t.other or (
      select levada.unsettled_names(note->'names') <> t.unsettled or note @? '$.names.answered[*]' from levada.synced where name = t.name)
    then
      changed := changed || t.name;
    end if;
  end loop;
  if differs then
    update levada.meta set applied = left(encode(sha256(convert_to(tables::text, 'UTF8')), 'hex'), 20);
    perform levada.renote('levada.ledger',
      jsonb_build_object('applied', applied, 'appliedAt', applied_at, 'appliedIn', levada.place()), false)
    from levada.meta;
  end if;
  return query select unnest(changed) union select levada.settle_table_names(answers) order by 1;
end $$;


-- Stores the queries that are kept for older apps. The time tells which of two nodes knows the later list.
create or replace function levada.keep(kept jsonb) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  perform levada.renote(name, jsonb_build_object('kept', kept, 'appliedAt', at, 'appliedIn', levada.place()), false)
  from levada.synced, levada.applied where name = 'levada.ledger' and coalesce(note->'kept', '[]') <> kept;
end $$;

-- After a restore, levada resume withdraws all the queries that its file lacks, since the backup's list may be out of date. This row
-- lets a node put back the list that it last followed, if that is from the backup's time or later, and no other apply has come since.
create table if not exists levada.kept_in_doubt (
  one     boolean primary key default true check (one),
  since   bigint not null, -- as levada.applied.at; it passes each list that is put back
  resumed bigint not null, -- the time of that command's apply
  heard   boolean not null default false
);

create or replace function levada.recall_kept(kept jsonb, applied_at bigint) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if exists (select from levada.kept_in_doubt, levada.applied where at = resumed and (not heard or applied_at between since and at - 1)) then
    perform from levada.meta for no key update; -- as levada.want does
    update levada.kept_in_doubt set since = applied_at + 1 from levada.applied where at = resumed and applied_at between since and at - 1;
    if found then
      perform levada.keep(levada.unexpired(kept));
    end if;
    update levada.kept_in_doubt set heard = true;
  end if;
end $$;
