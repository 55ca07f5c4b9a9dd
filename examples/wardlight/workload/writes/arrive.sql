-- A visit changes its state.
\set n random(1, 1000000000)
UPDATE visit SET state = (enum_range(NULL::visit_state))[1 + :n % 7 % 4] WHERE id = key_of('visit', :n % visits());
