-- Makes the triggers that are missing. They call the relay if there is one, and otherwise Levada's own functions: a role
-- that may make event triggers has nothing to gain from those.
do $$
declare
  relayed boolean := exists (select from pg_proc where (pronamespace, proname) = (to_regnamespace('levada_relay'), 'on_event')
    and proowner = to_regrole('levada_relay') and has_schema_privilege(pronamespace, 'usage'));
  on_detach regprocedure := to_regprocedure(case when relayed then 'levada_relay.on_detach()' else 'levada.after_detach()' end);
  name text;
  event text;
begin
  if to_regclass('levada.detaching') is not null then
    if not exists (select from pg_trigger where tgrelid = to_regclass('levada.detaching') and tgfoid = on_detach) then
      set constraints all immediate; -- the event trigger takes the installing script for a detach, and so writes this table
      drop trigger if exists at_commit on levada.detaching;
      execute format('create constraint trigger at_commit after insert on levada.detaching initially deferred '
        'for each row execute function %s', on_detach);
      alter table levada.detaching enable always trigger at_commit;
    end if;
    if relayed then
      grant usage on schema levada to levada_relay;
      grant execute on function levada.on_event(text, text), levada.on_detach() to levada_relay;
    end if;
  end if;
  begin
    for name, event in
      select * from (values ('levada_ddl', 'ddl_command_end'), ('levada_drop', 'sql_drop'),
        ('levada_start', 'ddl_command_start'), ('levada_rewrite', 'table_rewrite')) wanted
      where column1 not in (select evtname from pg_event_trigger)
    loop
      execute format('create event trigger %I on %I execute function %s(); alter event trigger %1$I enable always',
        name, event, case when relayed then 'levada_relay.on_event' else 'levada.after_ddl' end);
    end loop;
  exception when insufficient_privilege then
    null; -- the caller looks whether they are there
  end;
end $$;
