-- Versions up to 26 recorded standbys in levada.standby. The tailers of 26 run on during a rolling upgrade and need their
-- tables, so those go only with the upgrade after it.
do $$
begin
  if to_regclass('levada.standby') is not null and (select version from levada.meta) <= 26 then
    insert into levada.replica (name, slot, follows, servers, at_once)
    select name, slot, timeline, counted, counted from levada.standby s, coalesce((to_jsonb(s)->>'servers')::int, 1) counted
    where not slot or name in (select slot_name from pg_replication_slots)
    on conflict do nothing;
  end if;
  if to_regclass('levada.physical_slot') is not null and (select version from levada.meta) <= 26 then
    insert into levada.replica (name, slot, follows, servers, idle_at)
    select name, true, system_id || '/' || timeline, 0, coalesce(restart_lsn - '0/0', 0)
    from levada.physical_slot join pg_replication_slots on slot_name = name, levada.epoch
    on conflict do nothing;
  end if;
  if to_regclass('levada.standby') is not null and (select version from levada.meta) <> 26 then
    drop table if exists levada.standby, levada.sole_sender, levada.newcomer, levada.sender, levada.physical_slot;
  end if;
end $$;

