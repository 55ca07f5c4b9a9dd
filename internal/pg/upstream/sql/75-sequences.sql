-- Moves a sequence that counts up past a value, and returns false if this role may not. The app may be drawing from the
-- sequence meanwhile, and setval could then put it back. So a short way is drawn, and only a long one is jumped.
create or replace function levada.move_past(sequence regclass, highest bigint) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  step bigint := (select seqincrement from pg_sequence where seqrelid = sequence and highest between seqstart and seqmax);
  reached bigint;
  steps bigint;
begin
  if step is null then
    return true;
  elsif not (has_sequence_privilege(sequence, 'update') and has_sequence_privilege(sequence, 'select, usage')) then
    return false;
  end if;
  reached := coalesce(pg_sequence_last_value(sequence), nextval(sequence));
  steps := (highest - reached) / step;
  if steps > 100000 then
    perform setval(sequence, reached + steps * step);
  else
    perform nextval(sequence) from generate_series(1, steps);
  end if;
  return true;
end $$;

