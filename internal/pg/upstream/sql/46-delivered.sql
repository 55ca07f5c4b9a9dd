-- No commit that ends past this position has been delivered in this run of Postgres.
create unlogged sequence if not exists levada.delivered minvalue 0;

-- Comes before the delivery of any commit made so far. On a promoted standby an unlogged sequence can be a page of zeros,
-- which Postgres will not set.
create or replace function levada.note_delivery() returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  perform levada.refuse_earlier_tailer(delivering => true);
  if not exists (select from levada.delivered) then
    drop sequence levada.delivered;
    create unlogged sequence levada.delivered minvalue 0;
  end if;
  perform setval('levada.delivered', (pg_current_wal_insert_lsn() - '0/0')::bigint);
end $$;

