-- The event triggers, which note a migration in its own transaction. They run at every DDL of the database, so they
-- find out from the command which tables it can have changed, and look at those alone.
-- What they miss, levada.vouch finds before the next delivery; before Postgres 17, the tailer does within seconds.

create or replace function levada.keyless(shape jsonb) returns boolean
language sql immutable set search_path = pg_catalog, pg_temp
return shape->'leaves' @> '[{"full": false, "identity": null}]' or shape->'leaves' @> '[{"barred": true}]';

-- Takes a published table out of the publication if it has lost its replica identity, or has one that Postgres bars.
-- Postgres would refuse every update of it, also those that the migration needs in order to make the next key. The tailer
-- publishes the table again once it has a key.
create or replace function levada.unpublish_keyless(of_name text) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  root regclass;
begin
  select (shape->>'oid')::oid into root from levada.synced, levada.table_shape(note->'wanted') shape
  where name = of_name and name <> 'levada.ledger' and shape->'published' <> 'null'
    and levada.keyless(shape);
  if found then
    execute format('alter publication levada drop table only %s', root);
    perform levada.note_tables(array[of_name]);
  end if;
exception when insufficient_privilege then
  null; -- another role owns the publication, and the tailer will do it
end $$;

-- The same for a table that has no note any more, as after a rename, and that the tailer has yet to take out.
create or replace function levada.unpublish_keyless_strays(tag text) returns void
language plpgsql set search_path = pg_catalog, pg_temp set plan_cache_mode = force_generic_plan as $$
declare
  root oid;
begin
  for root in
    select prrelid from pg_publication_rel where prrelid = any (case
        when tag = 'DROP INDEX' then array(select prrelid from pg_publication_rel) -- that command names no table
        else array(select unnest(objid || array(select pg_partition_ancestors(objid)::oid))
          from pg_event_trigger_ddl_commands() where classid = 'pg_class'::regclass) end)
      and (select true from levada.watched where relation = prrelid limit 1) is null
      and prpubid = (select oid from pg_publication where pubname = 'levada')
      and (select relnamespace from pg_class where oid = prrelid) <> 'levada'::regnamespace
  loop
    if levada.keyless(jsonb_build_object('leaves', levada.leaves(root))) then
      execute format('alter publication levada drop table only %s', root::regclass);
    end if;
  end loop;
exception when insufficient_privilege or undefined_object then
  null; -- the tailer will do it, or has done so since this transaction's snapshot
end $$;

-- A partition does not inherit a replica identity. A new one gets its own at once if Levada has had to give one to the
-- others, so that the table is neither unpublished nor hidden. So does a relation whose identity has been outdone.
-- That fires the event trigger again, which sees to the next.
create or replace function levada.identify_partitions(of_name text) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if not exists (select from levada.identified where relation = any (array(
    select unnest(levada.depended_on(note->'shape')) from levada.synced where name = of_name)))
  then
    return;
  end if;
  perform levada.set_identity((leaf->>'oid')::oid, array(select jsonb_array_elements_text(note->'shape'->'key')))
  from levada.synced, jsonb_array_elements(levada.leaves((note->'shape'->>'oid')::oid)) leaf
  where name = of_name and leaf @> '{"default": true, "identity": null, "logged": true}'
    and ((leaf->>'oid')::oid <> all (levada.depended_on(note->'shape')) or levada.outdone((leaf->>'oid')::oid))
  limit 1;
exception when others then
  null; -- the tailer will do it, or say why it cannot
end $$;

-- The transactions that have written the catalog's rows for these relations. It is volatile, so it has a new snapshot.
create or replace function levada.writers(relations oid[]) returns oid[]
language plpgsql set search_path = pg_catalog, pg_temp set plan_cache_mode = force_generic_plan
  set enable_seqscan = off set jit = off as $$
begin
  return array(select made::text::oid from levada.catalog_rows(relations) order by 1);
end $$;

-- Whether a note of the command that has just ended could take in a migration that has none, as one under
-- event_triggers = off. The command may have replaced every row that such a migration wrote, so this needs the snapshot
-- with which the command began. That shows the migrations before the command. One that has committed since is among the
-- present writers, or is the xmax of a row that it replaced.
create or replace function levada.may_cover_up(of_name text, relations oid[], writers oid[]) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  return (select case
      when s.stamp = levada.common_stamp() + (select sum(stamp) from levada.stamps(levada.depended_on(note->'shape'))) then false
      else levada.migrated(levada.with_additions(name, note->'shape'), levada.table_shape(note->'wanted')) end
    from levada.synced s where name = of_name) is not false or exists (
      with before as (select made::text::oid, replaced::text::oid from levada.catalog_rows(relations))
      select from cast(pg_snapshot_xmax(pg_current_snapshot())::text as bigint) next,
        (select unnest(writers) except select made from before union select replaced from before where replaced <> 0) x(xid)
      where pg_xact_status((next + ((xid::bigint - next) << 32 >> 32))::text::xid8) = 'committed');
exception when invalid_parameter_value then
  return true; -- an xmax was no transaction's, but a set of lockers
end $$;

-- Postgres does not know what a trigger polls for, so migrations tell each other by shared advisory locks: each of
-- the notes that it 'holds', and each for which it 'polls'.
create or replace function levada.announce(verb text, of_name text) returns boolean
language sql set search_path = pg_catalog, pg_temp
return pg_try_advisory_xact_lock_shared(hashtext('levada ' || verb), hashtext(of_name));

create or replace function levada.announced(verb text) returns table (pid int, name_hash oid)
language sql set search_path = pg_catalog, pg_temp as $$
  select pid, objid from pg_locks where (locktype, classid, objsubid) = ('advisory', hashtext('levada ' || verb)::oid, 2)
    and database = (select oid from pg_database where datname = current_database())
$$;

-- Puts this transaction's commit in the stream, and tells levada.hidden_migrations so. A rollback to a savepoint takes
-- back both or neither.
create or replace function levada.enter_stream() returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  perform pg_logical_emit_message(true, 'levada.barrier', '');
  perform levada.announce('streams', '');
end $$;

-- Whether one of these processes waits for this one, through any chain of locks and notes. It is null if there are none.
create or replace function levada.awaited_by(pids int[]) returns boolean
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  with recursive polls as materialized (
    select p.pid, h.pid holder from levada.announced('polls') p join levada.announced('holds') h using (name_hash)),
  chain(pid) as (
    select unnest(pids)
    union select unnest(pg_blocking_pids(pid) || array(select holder from polls where polls.pid = chain.pid)) from chain)
  select bool_or(pid = pg_backend_pid()) from chain
$$;

-- Whether a table may still have such a migration. If this transaction makes its note, every delivery must wait for its
-- commit. So a tailer, which looks four times a second, is given a moment to make it, or to find no need.
create or replace function levada.stays_unseen(deadline timestamptz) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  began numeric := pg_current_wal_insert_lsn() - '0/0';
  next_check timestamptz := clock_timestamp();
  stuck int := 0; -- for how many checks levada.lock_vouched has been ours, or its holder has waited for us
begin
  while (select last_value > began from levada.vouched) is not true loop
    if clock_timestamp() >= next_check then
      next_check := clock_timestamp() + '100 ms';
      stuck := case when levada.awaited_by(array(
        select pid from pg_locks where (locktype, objid) = ('advisory', x'64610004'::int::oid) and granted
          and database = (select oid from pg_database where datname = current_database()))) then stuck + 1 else 0 end;
    end if;
    if stuck > 0 or clock_timestamp() > deadline
      or not exists (select from levada.epoch join pg_replication_slots on slot_name = slot where active)
    then
      if pg_try_advisory_xact_lock(x'6c65766164610004'::bigint) then -- levada.lock_vouched would wait for other migrations
        return true;
      elsif stuck > 1 then -- the reconciler's wait would have ended by itself
        raise deadlock_detected;
      elsif clock_timestamp() > deadline then
        raise lock_not_available;
      end if;
    end if;
    perform pg_sleep(0.005);
  end loop;
  return false;
end $$;

-- Hides a migrated table until a tailer has noted it. Its shape is recorded too if these are still the relations' writers.
create or replace function levada.leave_unnoted(of_name text, relations oid[], writers oid[]) returns void
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  insert into levada.unnoted (name, shape)
  select name, case when relations is not null and levada.writers(relations) = writers then now end
  from levada.synced, levada.table_shape(note->'wanted') now
  where name = of_name and levada.migrated(note->'shape', now); -- a lesser change, such as an index, can wait for a tailer
  perform levada.unpublish_keyless(of_name), levada.note_passing_copy(of_name);
end $$;

-- Notes a migration of one table in its own transaction, or else leaves the table unnoted. It polls for the locks that
-- it needs, and never queues: whoever has them may be waiting for this transaction, and Postgres would end one of the two.
-- It outwaits another migration of the table unless that waits for this one, or for a minute, since one script may drive both.
-- A lock_timeout ends that wait sooner, since this migration's own locks hold up the app meanwhile.
-- The note is exact unless it may cover up another migration, as was found while these were the relations' writers.
create or replace function levada.note_migration(of_name text, relations oid[], writers oid[], covers boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  latest timestamptz := least(clock_timestamp() + '1 min', -- the migration must not time out for our sake
    statement_timestamp() + nullif(current_setting('statement_timeout'), '0')::interval / 2,
    transaction_timestamp() + nullif(current_setting('transaction_timeout', true), '0')::interval / 2);
  deadline timestamptz := least(clock_timestamp() + '5 s', latest); -- for a tailer
  patience timestamptz := clock_timestamp() + nullif(current_setting('lock_timeout'), '0')::interval; -- for a migration
  present oid[];
  late boolean;
  cycle boolean; -- null unless another migration holds the note
begin
  loop
    -- This transaction may have written duplicates unseen, and only a tailer's late note comes before those.
    exit when (select levada.rekeyed(note->'shape', levada.table_shape(note->'wanted')) from levada.synced where name = of_name and covers);
    begin
      late := case when covers then levada.stays_unseen(deadline) else false end;
      covers := late;
      perform from levada.synced where name = of_name for no key update nowait;
      perform levada.announce('holds', of_name), levada.renote(of_name, '{}', not late);
      present := levada.writers(relations);
      if not late and present <> writers then
        select present, true into writers, covers;
        raise lock_not_available; -- which takes the note back
      end if;
      perform levada.unpublish_keyless(name) from levada.synced where name = of_name and levada.keyless(note->'shape');
      return;
    exception when serialization_failure or deadlock_detected or lock_not_available then
      exit when sqlstate <> '55P03' or clock_timestamp() > deadline;
    end;
    perform levada.announce('polls', of_name);
    cycle := levada.awaited_by(array(
      select pid from levada.announced('holds') where name_hash = hashtext(of_name)::oid and pid <> pg_backend_pid()));
    exit when cycle or not cycle and exists (select from levada.unnoted where name = of_name); -- it is hidden already
    if not cycle then
      exit when clock_timestamp() > patience;
      deadline := least(clock_timestamp() + '5 s', latest);
    end if;
    perform pg_sleep(0.025);
  end loop;
  perform levada.leave_unnoted(of_name, case when not covers then relations end, writers);
end $$;

-- Those of these tables whose catalog is no longer as their notes have it. It is volatile, so it has a new snapshot.
create or replace function levada.tables_changed(names text[]) returns text[]
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  return array(
    select name from levada.synced, levada.with_additions(name, note->'shape') shape where name = any (names) and case
      when levada.relations((shape->>'oid')::oid) <> shape->'relations' then true -- which is far quicker to see
      else levada.table_shape(note->'wanted') <> shape end
    order by name);
end $$;

-- Whether a volatile function has a new snapshot in this transaction.
create or replace function levada.reads_afresh() returns boolean
language sql stable set search_path = pg_catalog, pg_temp
return current_setting('transaction_isolation') in ('read committed', 'read uncommitted');

-- Whether the snapshot shows a row of these tables' catalog that a later commit has replaced, as TRUNCATE does with no note.
-- It may show that row in place of this transaction's own, or both, so a shape that is read from it never was.
create or replace function levada.sees_replaced(names text[]) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  relations oid[] := array(select relation from levada.watched where name = any (names));
begin
  return exists (
    select from levada.catalog_rows(relations), cast(pg_snapshot_xmax(pg_current_snapshot())::text as bigint) next
    where case when replaced::text <> '0' then
      pg_xact_status((next + ((replaced::text::bigint - next) << 32 >> 32))::text::xid8) = 'committed' end);
end $$;

-- Notes those of these tables whose catalog has changed in this transaction. It is declared stable only so that it keeps
-- its caller's snapshot for levada.may_cover_up.
create or replace function levada.note_tables(names text[]) returns void
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  changed text;
  relations oid[];
  writers oid[];
begin
  foreach changed in array levada.tables_changed(names) loop
    perform levada.identify_partitions(changed);
    continue when levada.tables_changed(array[changed]) = '{}'; -- that has fired the trigger, which has made the note
    if not levada.reads_afresh() and levada.sees_replaced(array[changed]) then
      perform levada.leave_unnoted(changed, null, null);
      continue;
    end if;
    relations := array(select relation from levada.watched where name = changed and levada.avoidable());
    writers := levada.writers(relations);
    perform levada.note_migration(changed, relations, writers,
      case when levada.avoidable() then levada.may_cover_up(changed, relations, writers) else false end);
  end loop;
end $$;

-- The synced tables that a change of these relations may concern: those that have one of them as a partition or an
-- index, those above and below them in a tree of partitions, and those that are wanted under one of their names.
create or replace function levada.tables_near(relations oid[]) returns text[]
language plpgsql stable set search_path = pg_catalog, pg_temp set plan_cache_mode = force_generic_plan
  set enable_seqscan = off set jit = off as $$
begin
  return array(
    with recursive own(oid) as (
      select coalesce((select indrelid from pg_index where indexrelid = r), r) from unnest(relations) r),
    above(oid) as (
      select oid from own union all select unnest(array(select inhparent from pg_inherits where inhrelid = oid)) from above),
    below(oid) as (
      select oid from own union all select unnest(array(select inhrelid from pg_inherits where inhparent = oid)) from below)
    select name from levada.watched where relation = any (array(select oid from above union all select oid from below))
    union all
    select name from levada.synced where name = any (array(
      select unnest(array[relname::text, (select nspname from pg_namespace n where n.oid = relnamespace) || '.' || relname])
        collate "default" -- which the index has
      from pg_class where oid = any (relations) and relpersistence <> 't')));
end $$;

-- The relations that have a column of one of these types, or of a domain or an array made from one.
create or replace function levada.relations_using(types oid[]) returns oid[]
language plpgsql stable set search_path = pg_catalog, pg_temp set plan_cache_mode = force_generic_plan
  set enable_seqscan = off set jit = off as $$
begin
  return array(
    with recursive used(class, oid) as (
      select 'pg_type'::regclass::oid, unnest(types)
      union all select classid, objid from used, lateral (
        select classid, objid from pg_depend where (refclassid, refobjid) = (class, oid) offset 0) dependents
      where class = 'pg_type'::regclass)
    select oid from used where class = 'pg_class'::regclass);
end $$;

-- The synced tables that the command which has just ended may have changed, or null if that may be any of them.
create or replace function levada.tables_altered(tag text) returns text[]
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  relations oid[];
  types oid[];
  unforeseen boolean;
begin
  if tag in ('COMMENT', 'GRANT', 'REVOKE', 'SECURITY LABEL') then
    return '{}';
  elsif tag like 'DROP %' then -- an installation without the second trigger must look at everything
    return case when exists (select from pg_event_trigger where evtname = 'levada_drop' and evtenabled = 'A')
           then '{}'::text[] end;
  end if;
  select array_agg(relation) filter (where relation is not null),
         array_agg(objid) filter (where classid = 'pg_type'::regclass and command_tag like 'ALTER %'),
         coalesce(bool_or(case
           when classid = 'pg_class'::regclass then command_tag = 'ALTER TYPE' -- of a table made OF that type
           when classid = 'pg_namespace'::regclass then command_tag <> 'CREATE SCHEMA'
           else classid::regclass <> all (array['pg_type', 'pg_proc', 'pg_trigger', 'pg_policy', 'pg_rewrite',
             'pg_constraint', 'pg_statistic_ext', 'pg_publication_rel']::regclass[]) end), tag like 'ALTER %')
  into relations, types, unforeseen from pg_event_trigger_ddl_commands(), lateral (select case classid
    when 'pg_class'::regclass then objid
    when 'pg_trigger'::regclass then (select tgrelid from pg_trigger where oid = objid and levada.fills_in(objid))
    when 'pg_publication_rel'::regclass then (select prrelid from pg_publication_rel where oid = objid)
    when 'pg_rewrite'::regclass then (select ev_class from pg_rewrite where oid = objid) end) altered(relation);
  if unforeseen then
    return null;
  elsif types is not null then
    relations := relations || levada.relations_using(types);
  end if;
  return case when relations is null then '{}' else levada.tables_near(relations) end;
end $$;

-- The same for the objects that a command has dropped, which are no longer in the catalog.
create or replace function levada.tables_dropped_from() returns text[]
language plpgsql set search_path = pg_catalog, pg_temp set plan_cache_mode = force_generic_plan
  set enable_seqscan = off set jit = off as $$
declare
  relations oid[];
  names text[];
  published boolean;
begin
  select array_agg(objid) filter (where classid = 'pg_class'::regclass),
         array_agg(address_names[2]) || array_agg(address_names[1] || '.' || address_names[2]),
         bool_or(object_type like 'publication%')
  into relations, names, published from pg_event_trigger_dropped_objects() where not is_temporary;
  return case when published is not true then array(
    select name from levada.watched where relation = any (relations)
    union all select name from levada.synced where name = any (names)) end;
end $$;

-- The tables and types whose rows or values the command may have changed, or null if that may be any. The command and
-- pg_partition_ancestors name them whatever the snapshot is. Two commands name no table, and are known by their locks.
create or replace function levada.objects_touched(event text, tag text) returns oid[]
language plpgsql set search_path = pg_catalog, pg_temp set plan_cache_mode = force_generic_plan
  set enable_seqscan = off set jit = off as $$
declare
  objects oid[];
begin
  if event = 'table_rewrite' then
    return array(select pg_event_trigger_table_rewrite_oid());
  elsif event = 'detach' or event = 'sql_drop' and tag = 'DROP INDEX' then
    return array(
      select distinct unnest(relation || array(select pg_partition_ancestors(relation)::oid)) from pg_locks
      where pid = pg_backend_pid() and locktype = 'relation' and mode in ('ShareUpdateExclusiveLock', 'AccessExclusiveLock'));
  elsif event = 'sql_drop' then
    return array(select objid from pg_event_trigger_dropped_objects()
      where object_type in ('table', 'table column') and not is_temporary);
  elsif event = 'ddl_command_start' or tag = 'COMMENT' then
    return '{}';
  elsif tag in ('ALTER SCHEMA', 'ALTER PUBLICATION', 'ALTER TYPE') then -- the snapshot may lack an array or a domain of a type
    return null;
  end if;
  objects := array(select objid from pg_event_trigger_ddl_commands()
    where object_type in ('table', 'table column', 'type') and schema_name <> 'pg_temp');
  return array(
    with recursive below(oid) as (
      select unnest(objects || levada.relations_using(objects))
      union all select unnest(array(select inhrelid from pg_inherits where inhparent = oid)) from below)
    select oid from below union select pg_partition_ancestors(object)::oid from unnest(objects) object);
end $$;

-- Above READ COMMITTED no function has a new snapshot. So the trigger overlooks a table or a partition that was noted after
-- the transaction began, and cannot tell that it has. The tailers can, if they know the snapshot: they hide each table that
-- the command has touched, and whose note the snapshot lacks. Where levada.avoidable, they look at the catalog anyway.
-- A trigger that has failed gives no snapshot, and so has seen no note.
create or replace function levada.report_command(event text, tag text, seen pg_snapshot) returns void
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
declare
  objects oid[];
  place tid;
begin
  if levada.reads_afresh() or levada.avoidable() or not levada.triggered() then
    return;
  end if;
  objects := levada.objects_touched(event, tag);
  if objects is distinct from '{}' then
    insert into levada.touched (command) values (jsonb_build_object('objects', objects::bigint[],
      'next', pg_snapshot_xmax(seen)::text::bigint, 'open', array(select pg_snapshot_xip(seen)::text::bigint)))
    returning ctid into place;
    delete from levada.touched where ctid = place; -- a search would conflict with other SERIALIZABLE migrations
  end if;
end $$;

-- Hides those of these tables that the command has touched, and in which a replaced row may conceal what it has done.
create or replace function levada.hide_concealed(event text, tag text, names text[]) returns void
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  if levada.reads_afresh() or levada.avoidable() then
    return;
  end if;
  insert into levada.unnoted (name)
  select distinct name from unnest(names) name, levada.objects_touched(event, tag) objects
  where (objects is null or name = any (levada.tables_near(objects))) and levada.sees_replaced(array[name]);
end $$;

-- Ends the epoch at a migration whose note has failed for a reason that nobody foresaw.
create or replace function levada.fail_to_note(cause text) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  insert into levada.ended (reason) values ('a migration could not be noted: ' || cause);
end $$;

-- DETACH PARTITION ... CONCURRENTLY takes effect in a first transaction, at whose end no event trigger fires. So the
-- command's start puts a row here, and that row's deferred trigger makes the note just before that transaction commits.
-- levada.add_partition asks for its note in the same way.
create unlogged table if not exists levada.detaching ();

create or replace function levada.may_be_detaching() returns boolean
language sql set search_path = pg_catalog, pg_temp
return current_query() ~* 'detach.*concurrently';

create or replace function levada.on_detach() returns void
language plpgsql security definer set search_path = pg_catalog, pg_temp set quote_all_identifiers = off as $$
begin
  delete from levada.detaching;
  perform levada.note_additions();
  if not levada.may_be_detaching() then
    return;
  end if;
  perform levada.report_command('detach', null, pg_current_snapshot());
  perform levada.note_tables(levada.tables_near(array(select inhparent from pg_inherits where inhdetachpending)));
exception when serialization_failure then
  perform levada.report_command('detach', null, null);
  insert into levada.unnoted (name)
  select distinct unnest(levada.tables_near(array(select inhparent from pg_inherits where inhdetachpending)));
when others then
  perform levada.fail_to_note(sqlerrm);
end $$;
revoke all on function levada.on_detach from public;

-- The deferred trigger calls this where there is no relay.
create or replace function levada.after_detach() returns trigger
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
begin
  perform levada.on_detach();
  return null;
end $$;
revoke all on function levada.after_detach from public;

-- Does all that an event trigger must before its notes, and returns the synced tables that may need one.
create or replace function levada.take_event(event text, tag text) returns text[]
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  names text[];
begin
  if not levada.triggered() then
    return '{}'; -- the tailers look for migrations themselves, and expect no exact notes
  elsif tag like '% PUBLICATION' and not exists (select from levada.epoch) then
    return '{}'; -- a mint makes its own notes, for a fifth of the work
  elsif event = 'ddl_command_start' then
    insert into levada.detaching select where tag = 'ALTER TABLE' and levada.may_be_detaching();
    perform levada.grant_emitter() where tag in ('ALTER TABLE', 'CREATE TABLE');
    perform levada.enter_stream() -- not for every command: DROP INDEX CONCURRENTLY refuses a transaction that has written
    where tag in ('ALTER TABLE', 'CREATE TABLE', 'CREATE INDEX', 'ALTER TYPE') and levada.avoidable()
      and current_setting('synchronous_standby_names') <> '' and not pg_has_role('pg_read_all_stats', 'usage');
    return '{}';
  elsif event = 'table_rewrite' then
    perform set_config('levada.rewritten', concat_ws(' ', current_setting('levada.rewritten', true),
      pg_relation_filenode(pg_event_trigger_table_rewrite_oid())), true);
    return '{}';
  end if;
  perform levada.unpublish_keyless_strays(tag) where event = 'ddl_command_end' and tag in ('ALTER TABLE', 'CREATE TABLE', 'DROP INDEX');
  names := case when event = 'sql_drop' then levada.tables_dropped_from() else levada.tables_altered(tag) end;
  if names is null then
    insert into levada.ended (reason)
    select reason from levada.epoch e, levada.drift(e) reason
    where reason is not null and not exists (select from levada.ended);
    names := case when levada.reads_afresh() then array(select name from levada.restamped())
             else array(select name from levada.synced) end;
  end if;
  return names;
end $$;

-- Any role can fire this, with settings of its own choice. None of them may change how a shape is printed.
-- A stable function has the snapshot with which the command began, and leaves its writes to volatile ones.
-- Notes are read one by one: under SERIALIZABLE, any other scan would conflict with the migrations of other tables.
create or replace function levada.on_event(event text, tag text) returns void
language plpgsql stable security definer set search_path = pg_catalog, pg_temp set quote_all_identifiers = off
  set enable_seqscan = off set enable_indexonlyscan = off set jit = off as $$
declare
  names text[];
begin
  perform levada.report_command(event, tag, pg_current_snapshot());
  names := levada.take_event(event, tag);
  begin
    perform levada.note_first_names() where event = 'ddl_command_end' and tag = 'ALTER TABLE';
    if event = 'ddl_command_end' and names <> '{}' then
      names := case when not levada.add_partition(names) then names end;
    end if;
    perform levada.hide_concealed(event, tag, names), levada.note_tables(names) where names <> '{}';
  exception when others then
    if levada.reads_afresh() then
      perform levada.fail_to_note(sqlerrm);
    else
      perform levada.report_command(event, tag, null);
    end if;
  end;
exception when serialization_failure then
  perform levada.report_command(event, tag, null);
when others then
  -- The app's migration must not fail for our sake.
  raise warning 'levada could not check this schema change: %', sqlerrm;
end $$;
revoke all on function levada.on_event from public;

-- The event triggers call this where there is no relay. Package relay makes them.
create or replace function levada.after_ddl() returns event_trigger
language plpgsql stable security definer set search_path = pg_catalog, pg_temp as $$
begin
  perform levada.on_event(tg_event, tg_tag);
end $$;

