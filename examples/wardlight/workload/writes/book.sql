-- A patient books a visit in the next ten days.
\set n random(1, 1000000000)
INSERT INTO visit
SELECT key_of('booking', :n), key_of('clinic', :n % clinics()), key_of('patient', :n % patients()), key_of('staff', doctor_of(:n)),
       at, at + interval '30 minutes', 'booked', prose(:n, 4), 80
FROM (SELECT midnight(28 + floor(10 * roll(:n, 5) ^ 2)::bigint) + (32 + :n % 37) * interval '15 minutes') x(at) ON CONFLICT DO NOTHING;
