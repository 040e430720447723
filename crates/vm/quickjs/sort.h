// `sort`, with the results of Node.js even if the comparison never answers 0, as `a < b ? -1 : 1` does.
//
// The comparison is always given the later item first, and only a negative answer puts that item ahead.
// A short array is compared pair for pair as in Node.js, so there even a comparison that contradicts
// itself gives the same order.

#define INSERTED_MAX 63

typedef struct {
    cmp_f compare;
    void *context;
    /// Room for the earlier half of a merge.
    uint32_t *spare;
} Sorting;

static inline bool goes_ahead(const Sorting *sorting, uint32_t later, uint32_t earlier) {
    return sorting->compare(&later, &earlier, sorting->context) < 0;
}

/// Keeps the rising or falling run that the items begin with, and inserts each of the others into it.
static void sort_by_insertion(const Sorting *sorting, uint32_t *items, size_t count) {
    if (count < 2) return;
    size_t sorted = 2;
    bool falls = goes_ahead(sorting, items[1], items[0]);
    while (sorted < count && goes_ahead(sorting, items[sorted], items[sorted - 1]) == falls)
        sorted++;
    for (size_t low = 0, high = sorted - 1; falls && low < high; low++, high--) {
        uint32_t item = items[low];
        items[low] = items[high], items[high] = item;
    }
    for (; sorted < count; sorted++) {
        uint32_t item = items[sorted];
        size_t low = 0;
        for (size_t high = sorted; low < high;) {
            size_t middle = (low + high) / 2;
            if (goes_ahead(sorting, item, items[middle])) high = middle;
            else low = middle + 1;
        }
        memmove(items + low + 1, items + low, (sorted - low) * sizeof item);
        items[low] = item;
    }
}

static void sort_by_merging(const Sorting *sorting, uint32_t *items, size_t count) {
    if (count <= INSERTED_MAX) return sort_by_insertion(sorting, items, count);
    size_t half = count / 2;
    sort_by_merging(sorting, items, half);
    sort_by_merging(sorting, items + half, count - half);
    if (!goes_ahead(sorting, items[half], items[half - 1])) return;
    uint32_t *earlier = memcpy(sorting->spare, items, half * sizeof *items), *later = items + half;
    for (uint32_t *merged = items; merged < later; merged++) {
        bool takes_later = later < items + count && goes_ahead(sorting, *later, *earlier);
        *merged = takes_later ? *later++ : *earlier++;
    }
}

/// `compare` is given the addresses of two indices.
static int sort_indices(JSContext *ctx, uint32_t *indices, size_t count, cmp_f compare,
                        void *context) {
    Sorting sorting = {compare, context};
    if (count > INSERTED_MAX && !(sorting.spare = js_malloc(ctx, count / 2 * sizeof *indices)))
        return -1;
    sort_by_merging(&sorting, indices, count);
    js_free(ctx, sorting.spare);
    return 0;
}

/// For a typed array Node.js gives the earlier item first, and only a positive answer moves it.
static int compare_typed(const void *later, const void *earlier, void *context) {
    return -js_TA_cmp_generic(earlier, later, context);
}

typedef struct {
    struct array_sort_context *comparison;
    ValueSlot *slots;
} Slots;

static int compare_slots(const void *later, const void *earlier, void *context) {
    const Slots *all = context;
    return js_array_cmp_generic(&all->slots[*(uint32_t *)later], &all->slots[*(uint32_t *)earlier],
                                all->comparison);
}

/// Sets the first items of `array` to the values of `slots`, in order.
static int write_sorted(struct array_sort_context *comparison, JSValueConst array, ValueSlot *slots,
                        size_t count) {
    JSContext *ctx = comparison->ctx;
    uint32_t *order = js_malloc(ctx, (count + 1) * sizeof *order);
    if (!order) return -1;
    for (size_t i = 0; i < count; i++) order[i] = i;
    bool failed = sort_indices(ctx, order, count, compare_slots, &(Slots){comparison, slots}) ||
                  comparison->exception;
    for (size_t i = 0; i < count && !failed; i++)
        failed = JS_SetPropertyInt64(ctx, array, i, js_dup(slots[order[i]].val)) < 0;
    js_free(ctx, order);
    return -failed;
}
