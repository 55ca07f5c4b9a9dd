SET synchronous_commit = off;
SET jit = off;

INSERT INTO company SELECT n, proper(n, 10), ('{EUR,USD,GBP,CHF,EUR}'::text[])[n] FROM generate_series(1 + :part, 5, :parts) n;
INSERT INTO journal SELECT n, n, 'Customer invoices', sales() + 1 FROM generate_series(1 + :part, 5, :parts) n;
INSERT INTO stage SELECT n, ('{New,Qualified,Proposal,Won}'::text[])[n], n * 10 FROM generate_series(1 + :part, 4, :parts) n;

INSERT INTO partner
SELECT n, NULL, NULL, n, NULL, true, true, proper(n, 11) || ' ' || proper(n, 12), lower(proper(n, 11)) || n || '@group.example',
       NULL, NULL, NULL, dated(n, staff()), true
FROM generate_series(1 + :part, staff(), :parts) n
UNION ALL
SELECT n, CASE WHEN draw(c, 13) > 0.2 THEN company_of(n) END, nullif(c, n), c, salesperson(n), NULL, n = c OR draw(n, 14) > 0.1,
       proper(c, 15) || ' ' || proper(c, 16) || CASE WHEN n = c THEN '' ELSE ', ' || proper(n, 11) || ' ' || proper(n, 12) END,
       CASE WHEN draw(n, 17) < 0.85 THEN lower(proper(n, 11) || '@' || proper(c, 15)) || '.example' END,
       CASE WHEN n = c THEN 'C' || n END, proper(floor(500 * power(draw(c, 18), 3))::int, 19),
       CASE WHEN n = c THEN 1000 * floor(50 * draw(n, 20))::int END, dated(n - staff(), contacts()), draw(c, 13) <= 0.2
FROM generate_series(staff() + 1 + :part, staff() + contacts(), :parts) n, customer_of(n) c;

INSERT INTO team_member SELECT n, team_of(n), n, true FROM generate_series(1 + :part, staff(), :parts) n;

-- Three employees in ten see all of their company's sales, and one in ten its accounts.
INSERT INTO access_group
SELECT n * 2 + k, n, ('{all_sales,accounting}'::text[])[k + 1] FROM generate_series(1 + :part, 5, :parts) n, generate_series(0, 1) k;
INSERT INTO group_user
SELECT company_of(n) * 2 + k, n FROM generate_series(1 + :part, staff(), :parts) n, generate_series(0, 1) k
WHERE draw(n, 21) < CASE k WHEN 0 THEN 0.3 ELSE 0.1 END;

INSERT INTO category
SELECT n, proper(n, 22), CASE WHEN n > 10 THEN (1 + n % 10) || '/' ELSE '' END || n || '/' FROM generate_series(1 + :part, 130, :parts) n;

INSERT INTO product
SELECT n, 11 + floor(120 * power(draw(n, 23), 2)), upper(syllable(n)) || '-' || n, proper(n, 24) || ' ' || prose(n, 25, 3),
       jsonb_build_object('en', prose(n, 26, 25), 'de', prose(n, 27, 25)), price_of(n), draw(n, 28) < 0.7, draw(n, 29) < 0.9, dated(n, products())
FROM generate_series(1 + :part, products(), :parts) n;

INSERT INTO stock
SELECT n * 5 + c, n, c, floor(2000 * power(draw(n * 5 + c, 30), 3)), 0
FROM generate_series(1 + :part, products(), :parts) n, generate_series(1, 5) c WHERE c = 1 OR n <= 100 OR draw(n * 5 + c, 31) < 0.4;

INSERT INTO wish
SELECT DISTINCT n, some_product(draw(n::bigint * 32 + k, 32))
FROM generate_series(staff() + 1 + :part, staff() + contacts(), :parts) n, generate_series(1, floor(12 * power(draw(n, 33), 8))::int) k;

-- Most old leads were won, or were lost and archived. One in twenty has no salesperson.
INSERT INTO lead
SELECT n, company_of(n), team_of(seller), CASE WHEN draw(n, 34) > 0.05 THEN seller END, prospect(n),
       CASE WHEN old AND draw(n, 35) < 0.3 THEN 4 ELSE 1 + floor(3 * power(draw(n, 36), 1.5)) END,
       NOT old OR draw(n, 35) < 0.33, floor(4 * power(draw(n, 37), 4))::text, prose(n, 38, 5),
       CASE WHEN draw(n, 39) < 0.8 THEN 100 * floor(exp(7 * draw(n, 40)))::int END, 100 * draw(n, 41), dated(n, leads())
FROM (SELECT n, salesperson(prospect(n)) AS seller, n < leads() * 0.85 AS old FROM generate_series(1 + :part, leads(), :parts) n OFFSET 0) l;

CREATE TEMPORARY TABLE made_line AS
SELECT n, k, some_product(draw(n::bigint * 256 + k, 42)) AS product, 1 + floor(40 * power(draw(n::bigint * 256 + k, 43), 4))::int AS quantity
FROM generate_series(1 + :part, sales(), :parts) n, generate_series(1, lines_of(n)) k;

INSERT INTO sale_line
SELECT n * 200 + k, n, k * 10, product, quantity, CASE WHEN n < sales() * 0.97 THEN quantity ELSE 0 END, price_of(product) FROM made_line;

-- Nearly all old orders are confirmed and invoiced. Open ones are among the latest 3%.
CREATE TEMPORARY TABLE made_sale AS
SELECT n, buyer(n) AS partner, salesperson(buyer(n)) AS seller, total, dated(n, sales()) AS at,
       CASE WHEN draw(n, 44) < 0.07 THEN 'cancelled'
            WHEN draw(n, 44) < 0.09 OR n > sales() * 0.97 AND draw(n, 44) < 0.4 THEN 'draft'
            WHEN n > sales() * 0.97 AND draw(n, 44) < 0.6 THEN 'sent' ELSE 'confirmed' END AS state
FROM (SELECT n, sum(quantity * price_of(product)) AS total FROM made_line GROUP BY n) s ORDER BY n;

INSERT INTO sale
SELECT n, company_of(n), team_of(seller), seller, partner, 'S' || lpad(n::text, 7, '0'), state,
       CASE WHEN state <> 'confirmed' THEN 'none' WHEN n > sales() * 0.98 THEN 'due' ELSE 'invoiced' END,
       at, total, CASE WHEN draw(n, 45) < 0.2 THEN prose(n, 46, 20) END, at,
       CASE WHEN draw(n, 58) < 0.6 THEN jsonb_build_object('source', word(1 + n % 12), 'score', floor(1000 * draw(n, 59))::int) END
FROM made_sale;

INSERT INTO invoice
SELECT n, company_of(n), n, seller, customer_of(partner), 'INV/' || lpad(n::text, 7, '0'),
       CASE WHEN n > sales() * 0.97 AND draw(n, 47) < 0.2 THEN 'draft' ELSE 'posted' END,
       CASE WHEN unpaid THEN 'unpaid' ELSE 'paid' END, at::date + 3, at::date + 33, total, CASE WHEN unpaid THEN total ELSE 0 END, 0,
       timezone('UTC', at + interval '3 days')
FROM made_sale, LATERAL (SELECT draw(n, 47) < CASE WHEN n > sales() * 0.95 THEN 0.7 ELSE 0.005 END AS unpaid) u
WHERE state = 'confirmed' AND n <= sales() * 0.98;

-- Orders and leads share their ids, so record_id alone is ambiguous.
CREATE TEMPORARY TABLE made_record AS
SELECT 'sale' AS model, n, n * 2::bigint AS r, partner, seller, at FROM made_sale
UNION ALL
SELECT 'lead', n, n * 4 + 1, prospect(n), salesperson(prospect(n)), dated(n, leads()) FROM generate_series(1 + :part, leads(), :parts) n;

INSERT INTO follower
SELECT r * 2, model, n, seller FROM made_record
UNION ALL
SELECT r * 2 + 1, model, n, in_company(company_of(n), staff(), power(draw(r, 48), 2)) FROM made_record
WHERE draw(r, 49) < 0.2 AND seller <> in_company(company_of(n), staff(), power(draw(r, 48), 2));

INSERT INTO message
SELECT r * 64 + k, model, n, CASE WHEN k % 3 = 2 THEN partner ELSE seller END, k % 3 = 1,
       '<p>' || prose(r * 64 + k, 50, 3 + floor(40 * power(draw(r * 64 + k, 51), 5))::int) || '</p>', at + k * interval '5 hours'
FROM made_record, generate_series(1, least(63, floor(1.2 / power(1 - draw(r, 52), 0.6)))::int) k;

INSERT INTO notification
SELECT r, r * 64 + 1, seller, at < '2025-10-01' OR draw(r, 53) < 0.6 FROM made_record WHERE draw(r, 54) < 0.6;

INSERT INTO activity
SELECT r, model, n, seller, prose(r, 55, 4), at::date + floor(60 * draw(r, 56))::int, at > '2025-09-01'
FROM made_record WHERE at > '2024-01-01' AND draw(r, 57) < 0.4;

DROP TABLE made_line, made_sale, made_record;
