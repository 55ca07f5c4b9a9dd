-- Stores a configuration, and returns the names of the tables for which it is another. One that is only being
-- stored again keeps the time at which it was applied.
drop function if exists levada.want(jsonb);
create or replace function levada.want(tables jsonb, applied_at bigint default null) returns setof text
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  t record;
begin
  perform from levada.meta for no key update; -- or two at once could leave a mixture
  update levada.applied set at = coalesce(applied_at, greatest(at + 1, extract(epoch from clock_timestamp()) * 1e6))
  returning at into applied_at;
  insert into levada.synced select wanted->>'name', '{"wanted": null}' from jsonb_array_elements(tables) wanted
  on conflict do nothing;
  begin -- An open migration is waited for here, and not later, when every delivery would wait too.
    perform from levada.synced left join jsonb_array_elements(tables) wanted on wanted->>'name' = name
    where note->'wanted' <> coalesce(wanted, 'null') order by name for no key update of synced;
    raise sqlstate 'LV003'; -- which lets go of the rows, since levada.lock_vouched must come first
  exception when sqlstate 'LV003' then
  end;
  for t in
    select name, wanted from levada.synced left join jsonb_array_elements(tables) wanted on wanted->>'name' = name
    where note->'wanted' <> coalesce(wanted, 'null') order by name
  loop
    perform levada.renote(t.name, jsonb_build_object('wanted', t.wanted), false);
    return next t.name;
  end loop;
  if found then
    update levada.meta set applied = left(encode(sha256(convert_to(tables::text, 'UTF8')), 'hex'), 20);
    perform levada.renote('levada.ledger',
      jsonb_build_object('applied', applied, 'appliedAt', applied_at, 'appliedIn', levada.place()), false)
    from levada.meta;
  end if;
  perform levada.cede_names();
end $$;

