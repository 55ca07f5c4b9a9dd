-- A restore leaves its evidence in OIDs, which no dump carries. So a dump that is made before levada resume has judged a restore
-- would look like one moment. Only the restore itself can leave word for such a dump, and all that it runs of ours is a check.
--
-- The check counts the restores since the last levada resume in the body of a function. A dump brings that back before any rows,
-- and no option leaves it out, as one does comments. A table would not do, since a parallel restore empties each just before it loads it.
create or replace function levada.set_arrivals(count int) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  execute format('create or replace function levada.arrivals() returns int language sql return %s', count);
end $$;

create or replace function levada.count_arrival() returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  perform levada.set_arrivals(levada.arrivals() + 1);
  return true;
exception when insufficient_privilege then -- a role that may only load rows must not fail here
  return true;
end $$;

do $$
begin
  if to_regclass('levada.arrival') is null then
    perform levada.set_arrivals(-1);
    create table levada.arrival (one boolean primary key constraint counted check (levada.count_arrival()));
    insert into levada.arrival values (true);
  else
    perform levada.set_arrivals(levada.arrivals()); -- version 32 read it from a comment
    comment on function levada.arrivals is null;
  end if;
end $$;
