WITH bookings AS (SELECT * FROM public.booking)
SELECT sailing, count(*) AS bookings, sum(containers) AS containers FROM bookings GROUP BY sailing
