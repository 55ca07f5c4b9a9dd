-- Somebody goes on or off duty.
\set n random(1, 1000000000)
UPDATE staff SET on_duty = NOT on_duty WHERE id = key_of('staff', :n % people());
