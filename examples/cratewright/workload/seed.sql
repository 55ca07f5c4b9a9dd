SET synchronous_commit = off;
SET jit = off;

INSERT INTO currency (code, rate)
SELECT * FROM (VALUES ('eur', 1), ('usd', 1.08), ('gbp', 0.85), ('chf', 0.96), ('jpy', 162.4)) c WHERE :part = 0;

INSERT INTO store
SELECT store_key(s), name_of(draw(s, 10)) || ' & Co', 'eur', jsonb_build_object('plan', CASE WHEN s < 20 THEN 'plus' ELSE 'basic' END)
FROM generate_series(1 + :part, stores(), :parts) s;

INSERT INTO role
SELECT key('role', s, k), store_key(s), ('{Admin,Support,Warehouse,Merchandiser}'::text[])[1 + k]
FROM generate_series(1 + :part, stores(), :parts) s, generate_series(0, 3) k;

INSERT INTO role_permission
SELECT key('role', s, k), unnest(permissions::text[])
FROM generate_series(1 + :part, stores(), :parts) s,
     (VALUES (0, '{*}'), (1, '{order.read,order.write,customer.read,payment.read,product.read}'),
             (2, '{order.read,order.write,product.read}'),
             (3, '{order.read,product.read,product.write,inventory.read,report.read}')) r (k, permissions);

INSERT INTO stock_location
SELECT key('sloc', s, k), store_key(s), name_of(draw(s, k, 11)) || ' warehouse'
FROM generate_series(1 + :part, stores(), :parts) s, generate_series(0, 1) k;

INSERT INTO "user"
SELECT key('user', s, k), 'staff' || k || '@store' || s || '.example', name_of(draw(s, k, 12)) || ' ' || name_of(draw(s, k, 13))
FROM generate_series(1, stores()) s, generate_series(:part, staff(s) - 1, :parts) k;

-- Each store's first admin is from an agency, and also does support for the next store.
INSERT INTO store_user
SELECT store_key(s), key('user', s, k), key('role', s, role_of(k))
FROM generate_series(1, stores()) s, generate_series(:part, staff(s) - 1, :parts) k
UNION ALL
SELECT store_key(s + 1), key('user', s, 0), key('role', s + 1, 1) FROM generate_series(1 + :part, stores() - 1, :parts) s;

INSERT INTO location_user
SELECT key('sloc', s, k % 2), key('user', s, k)
FROM generate_series(1, stores()) s, generate_series(:part, staff(s) - 1, :parts) k WHERE role_of(k) = 2;

INSERT INTO view_preference
SELECT key('user', s, k), 'orders', 20, past(draw(s, k, 14))
FROM generate_series(1, stores()) s, generate_series(:part, staff(s) - 1, :parts) k;

INSERT INTO notification
SELECT key('noti', s, k * 16 + j), key('user', s, k), 'export-ready', jsonb_build_object('title', prose(s, k + j, 15, 4)),
       CASE WHEN j > 2 THEN past(0.01 * j) END, past(0.01 * (j + draw(s, k * 16 + j, 16)))
FROM generate_series(1, stores()) s, generate_series(:part, staff(s) - 1, :parts) k, generate_series(0, 9) j;

INSERT INTO product_category
SELECT key('pcat', s, k), store_key(s), CASE WHEN k >= 4 THEN key('pcat', s, k % 4) END, initcap(prose(s, k, 17, 2)), k
FROM generate_series(1 + :part, stores(), :parts) s, generate_series(0, 19) k;

INSERT INTO promotion
SELECT key('promo', s, k), store_key(s), upper(word(draw(s, k, 18))) || k, 5 * (1 + k % 6), date '2025-12-28' - 20 * k,
       CASE WHEN k % 8 > 0 THEN date '2025-12-28' - 20 * k + floor(90 * draw(s, k, 19))::int END
FROM generate_series(1 + :part, stores(), :parts) s, generate_series(0, 23) k;

INSERT INTO product
SELECT key('prod', s, k), store_key(s), initcap(prose(s, k, 20, 3)) || ' ' || k, prose(s, k, 21, 30),
       CASE WHEN draw(s, k, 22) < 0.85 THEN 'published' WHEN draw(s, k, 22) < 0.97 THEN 'draft' ELSE 'proposed' END,
       CASE WHEN k % 3 = 0 THEN jsonb_build_object('material', word(draw(s, k, 23))) END, past(draw(s, k, 24)),
       CASE WHEN k > 20 AND draw(s, k, 25) < 0.05 THEN past(draw(s, k, 24)) END
FROM generate_series(1, stores()) s, generate_series(:part, products(s) - 1, :parts) k;

INSERT INTO product_category_product
SELECT DISTINCT key('prod', s, k), key('pcat', s, skewed(20, draw(s, k * 2 + j, 26)))
FROM generate_series(1, stores()) s, generate_series(:part, products(s) - 1, :parts) k, generate_series(0, 1) j;

INSERT INTO product_variant
SELECT key('variant', s, v), key('prod', s, v / 3), ('{S,M,L}'::text[])[1 + v % 3], 'SKU-' || s || '-' || v, v % 3,
       CASE WHEN v % 3 = 2 AND draw(s, v, 27) < 0.1 THEN past(draw(s, v, 28)) END
FROM generate_series(1, stores()) s, generate_series(:part, 3 * products(s) - 1, :parts) v;

INSERT INTO price
SELECT key('variant', s, v), code, price_of(s, v) + extra, past(draw(s, v, 29))
FROM generate_series(1, stores()) s, generate_series(:part, 3 * products(s) - 1, :parts) v, (VALUES ('eur', 0), ('usd', 2)) c (code, extra);

INSERT INTO inventory_level
SELECT key('variant', s, v), key('sloc', s, l), floor(300 * draw(s, v * 2 + l, 30)), floor(3 * draw(s, v * 2 + l, 31)), past(0.2 * draw(s, v * 2 + l, 32))
FROM generate_series(1, stores()) s, generate_series(:part, 3 * products(s) - 1, :parts) v, generate_series(0, 1) l;

INSERT INTO customer
SELECT key('cus', s, k), store_key(s), lower(name_of(draw(s, k, 34))) || k || '@example.org',
       CASE WHEN k % 10 > 0 THEN name_of(draw(s, k, 33)) END, CASE WHEN k % 10 > 0 THEN name_of(draw(s, k, 34)) END,
       past(1 - k::float8 / customers(s)), CASE WHEN draw(s, k, 35) < 0.01 THEN past(0.01) END
FROM generate_series(1, stores()) s, generate_series(:part, customers(s) - 1, :parts) k;

INSERT INTO "order"
SELECT key('order', s, o), store_key(s), 1 + o, key('cus', s, buyer_of(s, o)), key('sloc', s, o % 2),
       CASE WHEN is_open(s, o) THEN CASE WHEN draw(s, o, 36) < 0.08 THEN 'requires_action' ELSE 'pending' END
            WHEN draw(s, o, 36) < 0.04 THEN 'canceled' WHEN o < orders(s) / 3 THEN 'archived' ELSE 'completed' END::order_status,
       CASE WHEN NOT is_paid(s, o) THEN CASE WHEN draw(s, o, 36) < 0.08 THEN 'awaiting' ELSE 'authorized' END
            WHEN NOT is_open(s, o) AND draw(s, o, 36) < 0.07 THEN 'refunded' ELSE 'captured' END::payment_status,
       CASE WHEN is_open(s, o) OR draw(s, o, 36) < 0.04 THEN 'not_fulfilled' WHEN o > orders(s) * 0.94 THEN 'shipped'
            ELSE 'delivered' END::fulfillment_status,
       'eur', total_of(s, o), address_of(s, buyer_of(s, o)), placed(s, o)::date + 1 + o % 4, placed(s, o), placed(s, o),
       CASE WHEN NOT is_open(s, o) AND draw(s, o, 37) < 0.005 THEN placed(s, o) END
FROM generate_series(1, stores()) s, generate_series(:part, orders(s) - 1, :parts) o;

INSERT INTO order_line_item
SELECT key('ordli', s, o * 4 + j), key('order', s, o), key('variant', s, v), initcap(prose(s, v / 3, 20, 3)), 1, price_of(s, v)
FROM generate_series(1, stores()) s, generate_series(:part, orders(s) - 1, :parts) o, generate_series(0, lines(s, o) - 1) j,
     variant_in(s, o, j) v;

INSERT INTO payment
SELECT key('pay', s, o), key('order', s, o), CASE WHEN o % 5 = 0 THEN 'pp_wallet' ELSE 'pp_card' END, total_of(s, o),
       CASE WHEN is_paid(s, o) THEN placed(s, o) END
FROM generate_series(1, stores()) s, generate_series(:part, orders(s) - 1, :parts) o;

INSERT INTO fulfillment
SELECT key('ful', s, o), key('order', s, o), key('sloc', s, o % 2), 'TR' || floor(1e12 * draw(s, o, 38))::bigint, placed(s, o) + interval '1 day'
FROM generate_series(1, stores()) s, generate_series(:part, orders(s) - 1, :parts) o
WHERE NOT is_open(s, o) AND draw(s, o, 36) >= 0.04;

INSERT INTO daily_sales
SELECT store_key(s), date '2025-12-31' - d, n, n * 81.45
FROM generate_series(1 + :part, stores(), :parts) s, generate_series(0, 364) d,
     LATERAL (SELECT ceil(orders(s) / 365.0 * draw(s, d, 39))::int AS n) c;

INSERT INTO note
SELECT md5(key('note', s, o))::uuid, store_key(s), CASE WHEN o % 5 = 0 THEN 'product' ELSE 'order' END,
       CASE WHEN o % 5 = 0 THEN key('prod', s, skewed(products(s), draw(s, o, 40))) ELSE key('order', s, o) END,
       key('user', s, o % staff(s)), prose(s, o, 41, 10), placed(s, o)
FROM generate_series(1, stores()) s, generate_series(:part, orders(s) - 1, :parts) o WHERE draw(s, o, 42) < 0.15;

-- Events are kept for a quarter of the orders, the latest ones.
INSERT INTO event
SELECT s * 10000000000 + o * 4 + j, store_key(s), 'order', key('order', s, o), ('{order.placed,payment.captured,order.shipped}'::text[])[1 + j],
       CASE WHEN j > 0 THEN key('user', s, (o + j) % staff(s)) END, placed(s, o) + j * interval '5 minutes'
FROM generate_series(1, stores()) s, generate_series(orders(s) * 3 / 4 + :part, orders(s) - 1, :parts) o, generate_series(0, 2) j
WHERE j = 0 OR j = 1 AND is_paid(s, o) OR NOT is_open(s, o);
