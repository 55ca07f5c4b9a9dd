-- What an insert stores in the columns that it leaves out. Clients show that until the insert is saved.

-- The columns that have a default, of their own or of their domain. An identity's expression is null.
create or replace function levada.defaults(root oid) returns table (column_name name, expression pg_node_tree)
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return query select attname, tree from (
    select attname, attidentity, coalesce(
      (select adbin from pg_attrdef where atthasdef and (adrelid, adnum) = (attrelid, attnum)),
      (select typdefaultbin from pg_type where oid = atttypid)) tree
    from pg_attribute where attrelid = root and attnum > 0 and not attisdropped and attgenerated = '' offset 0) columns
  where tree is not null or attidentity <> '';
end $$;

-- Whether the app has made a trigger, and an insert fires it. An AFTER trigger counts too, since it can update the row.
create or replace function levada.fills_in(trigger_oid oid) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return exists (select from pg_trigger t join pg_proc p on p.oid = tgfoid
    where t.oid = trigger_oid and tgtype & 4 <> 0 and not tgisinternal and pronamespace <> 'levada'::regnamespace);
end $$;

-- Whether an insert fires a trigger or a rule, which may set any column of the new row.
create or replace function levada.filled_in(root oid) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
declare
  relations oid[] := array(select jsonb_array_elements_text(levada.relations(root))::oid);
begin
  return exists (select from pg_trigger t where tgrelid = any (relations) and levada.fills_in(t.oid))
    or exists (select from pg_rewrite where ev_class = root and ev_type = '3');
end $$;
