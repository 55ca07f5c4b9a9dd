-- Up to version 31 a line was HISTORY.CUT, or a bare HISTORY, and had no fence. Devices may still have writes with such a
-- basis. This table judges those. The upgrade freezes it, and a new generation empties it.
--
-- A row is either a run of the server, or a cut: an installation, a restore, or a loss of commits within a run.
create table if not exists levada.cut (
  at      bigint primary key, -- when the row was made, in microseconds
  history bigint unique,      -- the run, or null for a cut
  upto    bigint              -- this database has the run's commits so far
);
alter table levada.cut add if not exists made_in bigint; -- the run in which the cut was made
alter table levada.cut add if not exists intact bigint; -- that run's versions so far have lost nothing by it; null if any may have
alter table levada.cut add if not exists until bigint; -- its later versions come after the cut

create or replace function levada.from_base36(digits text) returns bigint language sql immutable
return (select sum((strpos('0123456789abcdefghijklmnopqrstuvwxyz', digit) - 1) * 36::numeric ^ (length(digits) - place))
  from regexp_split_to_table(digits, '') with ordinality d (digit, place) where digits ~ '^[0-9a-z]{1,12}$');

-- levada.has for such a line: the database has the run up to the version, and no cut that the device has not heard of lost that.
-- A bare history from before the first recorded run counts as that run, since whatever parts from it at its end has higher versions.
-- A device that knows a cut which this database lacks has followed another database, so no cut is intact for it.
create or replace function levada.had(line text, version bigint) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
declare
  run constant bigint := levada.from_base36(split_part(line, '.', 1));
  known constant bigint := coalesce(levada.from_base36(split_part(line, '.', 2)), run);
  own levada.cut;
begin
  select * into own from levada.cut
  where history = run or known = run and run < at and at = (select min(at) from levada.cut where history is not null)
  order by history = run desc limit 1;
  return (version <= own.upto) is true and not exists (
    select from levada.cut c where history is null and at > known
      and (made_in = run and known = run and version > until) is not true
      and ((known in (0, run) or known in (select at from levada.cut)) and version <= case
        when made_in = own.history then intact when intact is not null and own.at < at then own.upto end) is not true);
end $$;

-- The freeze ends the last run. If that still lasts, the database has all that it has delivered, since no earlier tailer
-- delivers once the upgrade has committed. Otherwise the files may have been restored, and only what they record counts.
do $$
declare
  present constant bigint := extract(epoch from pg_postmaster_start_time()) * 1e6;
  delivered bigint;
begin
  if not exists (select from levada.meta where version < 32) then
    return;
  elsif to_regclass('levada.delivered') is not null then -- it is unlogged, so a crash or a backup has lost its value
    select last_value into delivered from levada.delivered;
  end if;
  alter table levada.cut drop if exists horizon, drop if exists given, drop if exists by_tailer, drop if exists proven;
  insert into levada.cut (at, history) -- the earliest releases have only their marks to show their last run
  select case run when present then extract(epoch from now()) * 1e6 else run end, run
  from coalesce((select history from levada.mark order by position desc limit 1), present) run where not exists (table levada.cut);
  update levada.cut set upto = case history when present then x'7fffffffffffffff'::bigint else
    greatest(0, delivered, (select max(position) from levada.mark), (select last_value from levada.confirmed)) end
  where history is not null and upto is null;
end $$;

-- What those releases kept in order to guess which ids a restore had lost.
do $$
declare
  obsolete constant text := (
    select string_agg(oid::regprocedure::text, ', ') from pg_proc where pronamespace = 'levada'::regnamespace and proname = any ('{
      add_cut, add_cut_in, altered, as_key, ask_table, begin_run, build_keys, calls, changes, choose_key, computed_id,
      cut_by_dump, cut_keys_by_dump, cuts_since, doubt_arguments, doubt_ids, doubt_keys, doubt_numbers,
      doubt_record_of_keys, drawn, end_of, end_of_older, expect_suspects_unused, find_keys, first_value, followed,
      forget_keys, from_hex, has_all_ids, has_id_sql, has_ordered_ids, highest_before, highest_kept, ids_in_sql,
      is_drawn_from, is_exact, is_in_use, is_lost_key, is_own, is_text, keep_reached, keys_in, keys_to_seek, last_drawn,
      last_version, last_witness, loose_sequences, may_have_changed, may_have_computed, may_hold, may_repeat, may_search,
      may_set, move_past, named_keys, names_lost_row, next_xid, note_chosen, note_delivery, note_kept, note_key, numbers_in,
      older_sql, present, prove_kept, read_keys, row_counts, run_of, sample, searches, since_sql, spells_lost_row, stored,
      stores_lost_id, survey_keys, suspects, trace_sql, uses_later_key, watch_suspects, with_built_keys, witness,
      witness_keys}'));
begin
  if obsolete is not null then
    execute 'drop routine ' || obsolete;
  end if;
end $$;
drop table if exists levada.kept, levada.reached, levada.computed_key, levada.computed;
drop sequence if exists levada.delivered;
