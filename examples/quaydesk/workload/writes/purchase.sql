-- The shop reports a new order.
\set n random(0, 999999999)
INSERT INTO "order" (tenant, number, customer_email, placed, total, quantities)
VALUES (tenant_of(holder(:n)), (1::bigint << 54) + :n, customer_of(holder(:n), chance(:n, 70)), current_date,
        5 + 2000 * chance(:n, 71) ^ 4, ARRAY[1, 2])
ON CONFLICT DO NOTHING;
