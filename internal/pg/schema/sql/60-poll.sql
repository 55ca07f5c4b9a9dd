-- Changes whenever a note does, or one of those rows, or their schemas or ghosts, or any enum.
create or replace function levada.stamp(watched oid[]) returns bigint
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off
  set plan_cache_mode = force_generic_plan set enable_seqscan = off as $$
begin
  return (select sum(made::text::bigint) + hashtext(levada.ghosts(watched)::text) from (
    select xmin from levada.synced
    union all select xmin from levada.late
    union all select made from levada.catalog_rows(watched)
    union all select xmin from pg_namespace where oid = any (array(select relnamespace from pg_class c where c.oid = any (watched)))
    union all select xmin from pg_enum) catalog(made));
end $$;

-- The processes that have such a lock as a migration of these relations, or of a type, takes.
create or replace function levada.migrating(watched oid[]) returns setof int
language sql set search_path = pg_catalog, pg_temp as $$
  select pid from pg_locks where mode not in ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
    and (locktype = 'relation' and (relation = any (watched) or watched is null) or classid = 'pg_type'::regclass)
$$;

-- The transactions that may be migrations of these relations, and whose commits are in the WAL but wait for a standby.
-- One that has changed no published row is not in the stream.
create or replace function levada.committing(watched oid[]) returns oid[]
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return case when current_setting('synchronous_standby_names') <> '' then array(
    select backend_xid::text::oid from pg_stat_activity
    where wait_event = 'SyncRep' and datname = current_database() and backend_xid is not null
      and pid in (select levada.migrating(watched))) end;
end $$;

drop function if exists levada.outwait_hidden;

-- The transactions that levada.committing might have returned, if this role could see what they wait for. One that waits
-- for a lock has not committed, and the stream will show the commit of one that has called levada.enter_stream.
create or replace function levada.hidden_migrations(watched oid[]) returns oid[]
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return array(
    select backend_xid::text::oid from pg_stat_activity
    where backend_start is null and usesysid is not null and datname = current_database() and backend_xid is not null
      and pid in (select levada.migrating(watched))
      and pid not in (select pid from pg_locks where not granted and pid is not null
        union all select pid from levada.announced('streams') where pid is not null));
end $$;

-- Notes every migration that these transactions may have followed, and then lets commits up to a position be delivered.
-- If the stamp has changed it returns all late notes, and the stamp and the relations for the next call.
-- If it had to make a note it vouches for nothing, and returns a stamp of 0 to be called again.
create or replace function levada.vouch(upto bigint, xids oid[], inout stamp bigint, inout watched oid[], out late jsonb)
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  reached bigint;
begin
  -- A commit can be streamed before a snapshot shows it, and it may be the migration's own. Its id lacks the high bits.
  xids := xids || levada.committing(watched);
  while exists (
    select from pg_current_snapshot() now, cast(pg_snapshot_xmax(now)::text as bigint) next, unnest(xids) xid
    where not pg_visible_in_snapshot((next + ((xid::bigint - next) << 32 >> 32))::text::xid8, now))
  loop
    perform pg_sleep(0.001);
  end loop;
  reached := levada.lock_vouched();
  if levada.stamp(watched) is distinct from stamp then
    with recursive tree(oid) as (
      select relation from levada.watched join pg_class c on c.oid = relation and relkind not in ('i', 'I')
      union select inhrelid from pg_inherits join tree on inhparent = tree.oid)
    select oids, levada.stamp(oids) into watched, stamp from (select array_agg(oid) from tree) t(oids);
    perform levada.note();
    if pg_current_xact_id_if_assigned() is not null then -- a rollback would undo the note, but not the sequence's move
      stamp := 0;
      return;
    end if;
    select coalesce(jsonb_agg(l order by noted), '[]') into late from levada.late l;
  end if;
  perform set_config('synchronous_commit', 'off', true); -- the fence that follows takes this to the disk and the standbys
  perform levada.refuse_earlier_tailer(delivering => true), setval('levada.vouched', greatest(reached, upto));
end $$;

