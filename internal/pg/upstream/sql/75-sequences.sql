-- Moves a sequence past a value, and returns false if this role may not. The app may be drawing from the
-- sequence meanwhile, and setval could then put it back. So a short way is drawn, and only a long one is jumped.
create or replace function levada.move_past(sequence regclass, furthest bigint) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  step bigint := (select seqincrement from pg_sequence where seqrelid = sequence
    and furthest between symmetric seqstart and case when seqincrement > 0 then seqmax else seqmin end);
  reached bigint;
  steps bigint;
begin
  if step is null then
    return true;
  elsif not (has_sequence_privilege(sequence, 'update') and has_sequence_privilege(sequence, 'select, usage')) then
    return false;
  end if;
  reached := coalesce(pg_sequence_last_value(sequence), nextval(sequence));
  steps := (furthest - reached) / step;
  if steps > 100000 then
    perform setval(sequence, reached + steps * step);
  else
    perform nextval(sequence) from generate_series(1, steps);
  end if;
  return true;
end $$;

