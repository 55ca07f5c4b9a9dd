-- An agent steps away or comes back.
\set n random(0, 999999999)
UPDATE agent SET away = NOT away WHERE id = id_of('agent', holder(:n));
