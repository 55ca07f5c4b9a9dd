-- A restore leaves its evidence in OIDs, which no dump carries. So a dump that is made before levada resume has judged a restore
-- would look like one moment. Only the restore itself can leave word for such a dump, and all that it runs of ours is a check.
--
-- The check counts the restores since the last levada resume in a comment, which a dump brings back before any rows. A table
-- would not do, since a parallel restore empties each just before it loads it.
create or replace function levada.arrivals() returns int language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return coalesce(obj_description('levada.arrivals'::regproc, 'pg_proc')::int, 0);
end $$;

create or replace function levada.count_arrival() returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  execute format('comment on function levada.arrivals is %L', levada.arrivals() + 1);
  return true;
exception when insufficient_privilege then -- a role that may only load rows must not fail here
  return true;
end $$;

do $$
begin
  if to_regclass('levada.arrival') is null then
    create table levada.arrival (one boolean primary key constraint counted check (levada.count_arrival()));
    insert into levada.arrival values (true);
    comment on function levada.arrivals is null;
  end if;
end $$;
