-- The epoch that 20-tables.sql has set aside goes on. It gives up its slot, so that all of this release's log comes after a
-- gap, at which each node repairs its copy.
insert into levada.epoch
select * from jsonb_populate_recordset(null::levada.epoch, current_setting('levada.kept_epoch')::jsonb);
