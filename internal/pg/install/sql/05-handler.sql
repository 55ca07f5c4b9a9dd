-- This script's own statements fire the event triggers. An earlier release's handler would fail for the functions that have
-- been dropped by then, and so end the epoch. It does nothing until 90-trigger.sql replaces it, which no other session sees.
do $$
begin
  if to_regprocedure('levada.on_event(text, text)') is not null then
    create or replace function levada.on_event(event text, tag text) returns void
    language plpgsql stable security definer set search_path = pg_catalog, pg_temp as 'begin end';
  end if;
end $$;
