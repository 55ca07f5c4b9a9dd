-- What every note rests on: an epoch ends when this changes. The tailers of version 28 and before, which never call
-- levada.refuse_earlier_tailer, deliver nothing while it has no key named "enabled".
create or replace function levada.footing() returns jsonb
language sql stable set search_path = pg_catalog, pg_temp
return jsonb_build_object(
  'triggered', levada.triggered(),
  'triggers', ( -- by which transactions, since a trigger can be turned off for a migration and on again
    select jsonb_agg(xmin::text order by evtname) from pg_event_trigger
    where evtname in ('levada_ddl', 'levada_start') and levada.triggered()),
  'publication', (
    select jsonb_build_array(p.oid, p.xmin::text, (
      select jsonb_agg(r.oid order by r.oid) from pg_publication_rel r
      join pg_class c on c.oid = prrelid join pg_namespace n on n.oid = relnamespace
      where prpubid = p.oid and nspname = 'levada'))
    from pg_publication p where pubname = 'levada'));

-- Why the epoch is over, or null.
create or replace function levada.drift(e levada.epoch) returns text
language sql stable set search_path = pg_catalog, pg_temp
return case when levada.footing() <> e.footing then 'the publication or the event trigger changed' end;

-- An early release's dump, if restored in place, replaces levada.meta and cannot drop the notes.
update levada.meta set applied = note->>'applied' from levada.synced
where name = 'levada.ledger' and applied <> note->>'applied';

