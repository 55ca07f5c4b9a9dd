-- Follows a dump that was restored in place and has left the ledger alone, and lets writes go on. The event trigger has
-- seen that restore, unless the dump began by dropping the trigger and the publication.
--
-- The ledger has writes that the database lacks if the dump has replaced a table that clients have written, or every
-- synced table. A new secret then expires every client id, as a new installation's would. To replace a partition counts.
-- A table that is simply gone may have been retired, and does not count if the event trigger would see a dump make it.
create or replace function levada.end_restore() returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  watched boolean := exists ( -- by the event trigger, all through the epoch
    select from levada.epoch where levada.triggered() and footing->'enabled' = levada.footing()->'enabled');
  lost boolean;
begin
  perform from levada.meta where restoring is not null or not watched and exists (
    select from levada.epoch where footing->'publication'->0 is distinct from levada.footing()->'publication'->0)
  for no key update;
  if not found then
    return;
  end if;
  with tables as ( -- as the epoch last had them
    select name, (entry->'Note'->'Shape'->>'OID')::oid <> coalesce(
        (levada.table_shape(entry->'Note'->'Wanted')->>'oid')::oid, case when not watched then 0 end)
      or exists (
        select from jsonb_path_query(entry, '$.Note.Shape.Leaves[*]') leaf, parse_ident(leaf->>'Name') part
        join pg_namespace n on nspname = part[1] join pg_class c on (relnamespace, relname) = (n.oid, part[2]::name)
        where c.oid <> (leaf->>'OID')::oid) as replaced
    from jsonb_each((select state::jsonb->'Entries' from levada.revision order by version desc limit 1)) e(name, entry)
    where entry->'Note'->'Wanted' <> 'null')
  select (bool_or(replaced and name in (table levada.written)) or bool_and(replaced))
    and not (select replaced from tables where name = 'levada.ledger')
  into lost from tables where name <> 'levada.ledger';
  update levada.meta set restoring = null,
    secret = case when lost then sha256(secret || uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid())) else secret end;
  delete from levada.written where lost;
end $$;

