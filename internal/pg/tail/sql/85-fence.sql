-- Before a tailer delivers a commit, it commits a row here. So whatever has that row has all of its line up to that version.
-- A line's last row stays for good. To truncate the table, a vacuum would lock it, and so hold up deliveries.
create table if not exists levada.fence (line text collate "C", upto bigint, primary key (line, upto)) with (vacuum_truncate = off);
-- For a node that asks which lines are ahead of it. It is on an expression so that no lookup of one line can choose it.
create index if not exists fence_latest on levada.fence ((-upto));

create or replace function levada.generation_of(line text) returns text language sql immutable
return case when line like '%.%.%' then split_part(line, '.', 1) else '0' end;

-- Whether this database has every commit that a line had delivered up to a version.
-- The table has few live rows, so the planner would sort a line's, and first visit its thousands of dead ones.
create or replace function levada.has(of_line text, version bigint) returns boolean
language plpgsql stable set enable_sort = off set jit = off as $$
begin
  if of_line like '%.%.%' then -- the latest row comes first, so dead rows behind an old snapshot cost nothing
    return (select upto >= version and levada.generation_of(of_line) = (select generation from levada.seal)
      from levada.fence where line = array_to_string((string_to_array(of_line, '.'))[:3], '.') order by upto desc limit 1) is true;
  end if;
  return exists (select from levada.seal where generation = levada.generation_of(of_line)) and levada.had(of_line, version);
end $$;

-- While only heartbeats come, a line's name goes on with ".RANDOM.VERSION", in which the version is hexadecimal. That is the last
-- change, and the line that delivered it. Whoever has been given this name has seen nothing that a database with that change lacks.
create or replace function levada.has_changes(of_line text) returns boolean language plpgsql stable as $$
declare
  part constant text[] := string_to_array(of_line, '.');
begin
  if (part[5] ~ '^[0-9a-f]{1,15}$') is not true then
    return false;
  end if;
  return levada.has(concat_ws('.', part[1], part[2], part[4]), ('x' || lpad(part[5], 16, '0'))::bit(64)::bigint);
end $$;

create or replace function levada.start_generation() returns void language sql set search_path = pg_catalog, pg_temp as $$
  update levada.seal set generation = left(replace(gen_random_uuid()::text, '-', ''), 12), first = false;
  delete from levada.fence;
  delete from levada.cut;
$$;

-- Moves a line's fence over some commits of the stream, and says how many have passed. "was" is the line's last fence, or null.
--
-- The stream can have a commit before snapshots show it. The fence stops there, or a dump could have the fence and lack the
-- commit. The ids in "xids" lack their high bits.
--
-- The row is replaced and not updated, since behind an old snapshot each update would walk all the row's versions. A lock
-- is not waited for, so that Postgres never ends a restore or an upgrade to break a deadlock.
create or replace function levada.pass(
  of_line text, was bigint, versions bigint[], xids bigint[], of_epoch text, ledger bigint, out passed int, out ended text)
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off set plan_cache_mode = force_generic_plan
  set lock_timeout = '100ms' as $$
begin
  select coalesce(min(place) - 1, cardinality(xids)) into passed
  from pg_current_snapshot() now, cast(pg_snapshot_xmax(now)::text as bigint) next, unnest(xids) with ordinality x (xid, place)
  where not pg_visible_in_snapshot((next + ((xid - next) << 32 >> 32))::text::xid8, now);
  if passed = 0 then -- the tailer soon looks again
    return;
  end if;
  perform levada.refuse_earlier_tailer(delivering => true);
  if not levada.in_place() or levada.ledger_number() <> ledger
    or levada.generation_of(of_line) is distinct from (select generation from levada.seal)
  then
    ended := 'the database was restored, or levada resume was run';
  elsif not exists (
    -- Unless the tailer looks at the catalog itself, a migration has no note if the event triggers were off for it.
    -- The dearer test comes last: levada.polled is planned anew for each call.
    select from levada.epoch e where id = of_epoch and (footing->'triggers' = (select jsonb_agg(xmin::text order by evtname)
      from pg_event_trigger where evtname in ('levada_ddl', 'levada_start')) or levada.polled(e)))
  then
    ended := 'the event trigger changed, or a tailer has replaced it';
  else
    delete from levada.fence where line = of_line and upto = was;
    if was is not null and not found then
      raise 'levada.fence has lost the row of the last delivery';
    end if;
    insert into levada.fence values (of_line, versions[passed]);
  end if;
end $$;
