/*
 * The catalogs of a query node's PostgreSQL lack the session's temporary tables. So a query may read them only if
 * its conditions prove that the missing rows would not count. Any other is refused.
 *
 * A `Missing` is what is known of one such row. A condition rules it out in one of three ways. It is false or null for
 * those values, as `relkind = 'v'` is. Or it equates an oid that only a temporary object has with a value that comes
 * from lasting objects, as `attrelid = c.oid` does once the missing rows of `c` are ruled out. Or it equates a zero
 * with a type's oid, as `reltype = t.oid` does for an index.
 *
 * This looks at each level of a query as the planner leaves it: with views flattened, conditions pushed down and
 * parameters known. A value from another level is of lasting objects, since that level must pass too.
 */
#include "shim.h"

#include "catalog/namespace.h"
#include "catalog/pg_attrdef.h"
#include "catalog/pg_attribute.h"
#include "catalog/pg_class.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_index.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_sequence.h"
#include "catalog/pg_type.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "nodes/pathnodes.h"
#include "optimizer/optimizer.h"
#include "parser/parsetree.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"

#define COLUMNS_MAX 4

typedef struct Missing {
    Oid catalog;
    /* Those that hold the oid of a temporary object. This list and the next end with 0, unless they are full. */
    AttrNumber oids[COLUMNS_MAX];
    AttrNumber known[COLUMNS_MAX];
    Datum values[COLUMNS_MAX];
} Missing;

/* Of one level of a query. */
typedef struct Proof {
    PlannerInfo *root;
    /* The relations whose missing rows may still count. */
    Relids doubted;
    /* The rows are those of the tables' TOAST tables, which have a schema of their own. */
    bool is_of_toast;
    /* What is being ruled out. */
    int relation;
    const Missing *row;
    /* The pg_namespace that it is joined to, which can then only give the temporary schema. Or 0. */
    int schema;
} Proof;

#define ADD(...) (rows = lappend(rows, memcpy(palloc(sizeof(Missing)), &(Missing){.catalog = __VA_ARGS__}, sizeof(Missing))))

static Datum name_of(const char *text)
{
    return DirectFunctionCall1(namein, CStringGetDatum(text));
}

/* PostgreSQL chooses its number, and that of a TOAST table, so any will do. */
static Datum schema_name(bool is_of_toast)
{
    return name_of(is_of_toast ? "pg_toast_temp_1" : "pg_temp_1");
}

static List *add_relation(List *rows, const char *name, const char *kinds)
{
    for (; *kinds != '\0'; kinds++) {
        bool has_type = *kinds == RELKIND_RELATION;

        ADD(RelationRelationId, {Anum_pg_class_oid, Anum_pg_class_relnamespace, has_type ? Anum_pg_class_reltype : 0},
            {Anum_pg_class_relname, Anum_pg_class_relkind, Anum_pg_class_relpersistence, has_type ? 0 : Anum_pg_class_reltype},
            {name_of(name), CharGetDatum(*kinds), CharGetDatum(RELPERSISTENCE_TEMP), ObjectIdGetDatum(InvalidOid)});
    }
    return rows;
}

/* A session's only sequences are those of its tables' columns, whose names end in "_seq" and perhaps a number. */
static bool may_be_sequence(const char *name)
{
    return strstr(name, "_seq") != NULL;
}

static List *missing_rows(List *names, bool is_of_toast)
{
    const Oid depended_on[] = {TypeRelationId, CollationRelationId, NamespaceRelationId, ConstraintRelationId};
    List *rows = NIL;
    ListCell *cell;

    ADD(NamespaceRelationId, {Anum_pg_namespace_oid}, {Anum_pg_namespace_nspname}, {schema_name(is_of_toast)});
    ADD(AttributeRelationId, {Anum_pg_attribute_attrelid});
    ADD(IndexRelationId, {Anum_pg_index_indexrelid, Anum_pg_index_indrelid});
    ADD(DependRelationId, {Anum_pg_depend_objid, Anum_pg_depend_refobjid}, {Anum_pg_depend_refclassid}, {ObjectIdGetDatum(RelationRelationId)});
    if (is_of_toast)
        return add_relation(add_relation(rows, "pg_toast_1", "t"), "pg_toast_1_index", "i");
    ADD(AttrDefaultRelationId, {Anum_pg_attrdef_oid, Anum_pg_attrdef_adrelid});
    ADD(SequenceRelationId, {Anum_pg_sequence_seqrelid});
    for (size_t at = 0; at < lengthof(depended_on); at++)
        ADD(DependRelationId, {Anum_pg_depend_objid}, {Anum_pg_depend_refclassid}, {ObjectIdGetDatum(depended_on[at])});
    /* Primary keys, unique ones and NOT NULL. */
    for (const char *kind = "pun"; *kind != '\0'; kind++) {
        ADD(ConstraintRelationId, {Anum_pg_constraint_oid, Anum_pg_constraint_connamespace, Anum_pg_constraint_conrelid},
            {Anum_pg_constraint_contype, Anum_pg_constraint_contypid, Anum_pg_constraint_confrelid}, {CharGetDatum(*kind)});
    }
    foreach (cell, names) {
        char *name = strVal(&lfirst_node(A_Const, cell)->val);

        rows = add_relation(rows, name, may_be_sequence(name) ? "riS" : "ri");
        ADD(TypeRelationId, {Anum_pg_type_oid, Anum_pg_type_typnamespace, Anum_pg_type_typrelid},
            {Anum_pg_type_typname, Anum_pg_type_typtype}, {name_of(name), CharGetDatum(TYPTYPE_COMPOSITE)});
        ADD(TypeRelationId, {Anum_pg_type_oid, Anum_pg_type_typnamespace, Anum_pg_type_typelem},
            {Anum_pg_type_typname, Anum_pg_type_typtype}, {name_of(psprintf("_%s", name)), CharGetDatum(TYPTYPE_BASE)});
    }
    return rows;
}

/* Its place among `columns`, if it is one of those of the row. Otherwise -1. */
static int place_among(const AttrNumber *columns, Node *node, const Proof *proof)
{
    Var *column;

    while (IsA(node, RelabelType))
        node = (Node *) ((RelabelType *) node)->arg;
    column = (Var *) node;
    if (!IsA(node, Var) || column->varno != proof->relation || column->varlevelsup != 0)
        return -1;
    for (int place = 0; place < COLUMNS_MAX && columns[place] != 0; place++) {
        if (columns[place] == column->varattno)
            return place;
    }
    return -1;
}

static bool is_call_of(Node *node, Oid function)
{
    return IsA(node, FuncExpr) && ((FuncExpr *) node)->funcid == function;
}

/* Whether it could give the temporary schema in PostgreSQL, which it cannot here. */
static bool asks_for_schema(Node *node, void *context)
{
    bool is_on_path = strcasestr(namespace_search_path, "pg_temp") != NULL;

    if (node == NULL)
        return false;
    if (is_call_of(node, F_CURRENT_SCHEMAS)) {
        Const *with_implicit = linitial(((FuncExpr *) node)->args);

        return is_on_path || !IsA(with_implicit, Const) || DatumGetBool(with_implicit->constvalue);
    }
    if (is_call_of(node, F_CURRENT_SCHEMA) || (IsA(node, SQLValueFunction) && ((SQLValueFunction *) node)->op == SVFOP_CURRENT_SCHEMA))
        return is_on_path;
    return is_call_of(node, F_PG_MY_TEMP_SCHEMA) || expression_tree_walker(node, asks_for_schema, context);
}

/* Of the functions that are not leakproof, those that clients use on names, and that fail for none. */
static bool may_fail_for_a_name(Oid function, void *context pg_attribute_unused())
{
    const Oid harmless[] = {
        F_NAMEREGEXEQ, F_NAMEREGEXNE, F_NAMEICREGEXEQ, F_NAMEICREGEXNE, F_NAMELIKE, F_NAMENLIKE, F_NAMEICLIKE, F_NAMEICNLIKE,
        F_TEXTREGEXEQ, F_TEXTREGEXNE, F_TEXTICREGEXEQ, F_TEXTICREGEXNE, F_TEXTLIKE, F_TEXTNLIKE, F_TEXTICLIKE, F_TEXTICNLIKE,
        F_LOWER_TEXT, F_UPPER_TEXT, F_LEFT, F_SUBSTR_TEXT_INT4_INT4, F_SUBSTRING_TEXT_INT4_INT4, F_TEXTCAT, F_QUOTE_IDENT,
        F_TEXT_NAME, F_VARCHAR_NAME, F_NAME_TEXT, F_TEXT_CHAR,
    };

    for (size_t at = 0; at < lengthof(harmless); at++) {
        if (harmless[at] == function)
            return false;
    }
    return !get_func_leakproof(function);
}

/* As has_schema_privilege(nspname, ...) would, for a schema that is not there. */
static bool may_fail(Node *node, void *context)
{
    return contain_var_clause(node) &&
           (check_functions_in_node(node, may_fail_for_a_name, NULL) || expression_tree_walker(node, may_fail, context));
}

static Node *with_known_values(Node *node, void *context)
{
    const Proof *proof = context;
    int place;

    if (node == NULL)
        return NULL;
    /* By this information_schema tells a temporary table. */
    if (IsA(node, OpExpr) && get_opcode(((OpExpr *) node)->opno) == F_OIDEQ && proof->row->catalog == NamespaceRelationId &&
        place_among(proof->row->oids, get_leftop(node), proof) >= 0 && is_call_of(get_rightop(node), F_PG_MY_TEMP_SCHEMA))
        return makeBoolConst(!proof->is_of_toast, false);
    if (IsA(node, Var) && ((Var *) node)->varno == proof->schema && ((Var *) node)->varattno == Anum_pg_namespace_nspname)
        return (Node *) makeConst(NAMEOID, -1, C_COLLATION_OID, NAMEDATALEN, schema_name(proof->is_of_toast), false, false);
    if (IsA(node, Var) && (place = place_among(proof->row->known, node, proof)) >= 0) {
        Var *column = (Var *) node;

        return (Node *) makeConst(column->vartype, -1, column->varcollid, get_typlen(column->vartype), proof->row->values[place], false,
                                  get_typbyval(column->vartype));
    }
    return expression_tree_mutator(node, with_known_values, context);
}

static bool equates_with_lasting(Node *oid, Node *other, const Proof *proof)
{
    return place_among(proof->row->oids, oid, proof) >= 0 && !bms_overlap(pull_varnos(proof->root, other), proof->doubted) &&
           !asks_for_schema(other, NULL);
}

/* Whether it is the column `pg_type.oid`, of this level or of one around it. */
static bool is_oid_of_type(Node *node, PlannerInfo *root)
{
    Var *column = (Var *) node;
    ListCell *cell;

    if (IsA(node, Var))
        return column->varlevelsup == 0 && column->varattno == Anum_pg_type_oid && rt_fetch(column->varno, root->parse->rtable)->relid == TypeRelationId;
    if (!IsA(node, Param) || ((Param *) node)->paramkind != PARAM_EXEC)
        return false;
    while ((root = root->parent_root) != NULL) {
        foreach (cell, root->plan_params) {
            PlannerParamItem *passed = lfirst(cell);

            if (passed->paramId == ((Param *) node)->paramid)
                return is_oid_of_type(passed->item, root);
        }
    }
    return false;
}

/* No type has the oid zero. */
static bool equates_zero_with_type(Node *oid, Node *other, const Proof *proof)
{
    int place = place_among(proof->row->known, oid, proof);

    return place >= 0 && DatumGetObjectId(proof->row->values[place]) == InvalidOid && is_oid_of_type(other, proof->root);
}

static int schema_equated(Node *oid, Node *other, const Proof *proof)
{
    Var *column = (Var *) other;
    bool is_schema = IsA(other, Var) && column->varattno == Anum_pg_namespace_oid &&
                     proof->root->simple_rte_array[column->varno]->relid == NamespaceRelationId;

    return is_schema && place_among(proof->row->oids, oid, proof) >= 0 ? column->varno : 0;
}

/* See `Proof.schema`. */
static int joined_schema(Node *condition, const Proof *proof)
{
    ListCell *cell;
    int schema = 0;

    if (condition != NULL && IsA(condition, List)) {
        foreach (cell, (List *) condition)
            schema = schema != 0 ? schema : joined_schema(lfirst(cell), proof);
    } else if (is_opclause(condition) && get_opcode(((OpExpr *) condition)->opno) == F_OIDEQ) {
        schema = schema_equated(get_leftop(condition), get_rightop(condition), proof);
        schema = schema != 0 ? schema : schema_equated(get_rightop(condition), get_leftop(condition), proof);
    }
    return schema;
}

/* A list is a conjunction. */
static bool rules_out(Node *condition, Proof *proof)
{
    ListCell *cell;
    Relids read;

    check_stack_depth();
    if (condition == NULL)
        return false;
    if (IsA(condition, RestrictInfo))
        return rules_out((Node *) ((RestrictInfo *) condition)->clause, proof);
    if (IsA(condition, List) || is_andclause(condition) || is_orclause(condition)) {
        bool needs_all = is_orclause(condition);

        foreach (cell, IsA(condition, List) ? (List *) condition : ((BoolExpr *) condition)->args) {
            if (rules_out(lfirst(cell), proof) != needs_all)
                return !needs_all;
        }
        return needs_all;
    }
    read = pull_varnos(proof->root, condition);
    if (!IsA(condition, Const) && !bms_is_member(proof->relation, read) && !bms_is_member(proof->schema, read))
        return false;
    if (IsA(condition, OpExpr) && get_opcode(((OpExpr *) condition)->opno) == F_OIDEQ) {
        Node *left = get_leftop(condition), *right = get_rightop(condition);

        if (equates_with_lasting(left, right, proof) || equates_with_lasting(right, left, proof) ||
            equates_zero_with_type(left, right, proof) || equates_zero_with_type(right, left, proof))
            return true;
    }
    if (IsA(condition, ScalarArrayOpExpr)) {
        ScalarArrayOpExpr *any = (ScalarArrayOpExpr *) condition;

        if (any->useOr && get_opcode(any->opno) == F_OIDEQ && equates_with_lasting(linitial(any->args), lsecond(any->args), proof))
            return true;
    }
    if (may_fail(condition, NULL))
        return false;
    condition = with_known_values(condition, proof);
    if (asks_for_schema(condition, NULL))
        return false;
    condition = estimate_expression_value(proof->root, condition);
    return IsA(condition, Const) && (((Const *) condition)->constisnull || !DatumGetBool(((Const *) condition)->constvalue));
}

/*
 * Adds the conditions that a row of the relation must meet to have any effect. Says whether those further up count too.
 * They do not beyond an outer join, where the row would also take the place of a row of nulls.
 */
static bool gather_conditions(Node *from, int relation, List **conditions)
{
    ListCell *cell;

    if (IsA(from, RangeTblRef))
        return ((RangeTblRef *) from)->rtindex == relation;
    if (IsA(from, JoinExpr)) {
        JoinExpr *join = (JoinExpr *) from;
        bool is_inner = join->jointype == JOIN_INNER || join->jointype == JOIN_SEMI;
        bool keeps_left = join->jointype == JOIN_LEFT || join->jointype == JOIN_ANTI;
        bool is_left = gather_conditions(join->larg, relation, conditions);
        bool is_right = gather_conditions(join->rarg, relation, conditions);

        if (is_inner ? is_left || is_right : keeps_left && is_right)
            *conditions = lappend(*conditions, join->quals);
        return is_inner ? is_left || is_right : keeps_left && is_left;
    }
    foreach (cell, castNode(FromExpr, from)->fromlist) {
        if (gather_conditions(lfirst(cell), relation, conditions)) {
            *conditions = lappend(*conditions, ((FromExpr *) from)->quals);
            return true;
        }
    }
    return false;
}

static bool is_cleared(Proof *proof, List *rows)
{
    RelOptInfo *planned = proof->root->simple_rel_array[proof->relation];
    Oid catalog = proof->root->simple_rte_array[proof->relation]->relid;
    List *conditions = list_make1(planned->baserestrictinfo);
    ListCell *cell;

    if (IS_DUMMY_REL(planned))
        return true;
    gather_conditions((Node *) proof->root->parse->jointree, proof->relation, &conditions);
    foreach (cell, rows) {
        proof->row = lfirst(cell);
        if (proof->row->catalog != catalog)
            continue;
        proof->schema = joined_schema((Node *) conditions, proof);
        if (!rules_out((Node *) conditions, proof))
            return false;
    }
    return !bms_overlap(planned->lateral_relids, proof->doubted);
}

/*
 * The planner tries a correlated EXISTS a second time, without the correlation, in order to hash it. The first has been
 * proved, and means the same. Only the second has columns without names.
 */
static bool is_second_try(PlannerInfo *root)
{
    TargetEntry *first = root->parse->targetList == NIL ? NULL : linitial(root->parse->targetList);

    return root->parent_root != NULL && first != NULL && !first->resjunk && first->resname == NULL;
}

/* Whether PostgreSQL would have rows in it for a temporary table. Its schema's row is not counted. */
bool unlisted_would_be_in(Oid catalog)
{
    return catalog == RelationRelationId || catalog == TypeRelationId || catalog == AttributeRelationId || catalog == IndexRelationId ||
           catalog == ConstraintRelationId || catalog == AttrDefaultRelationId || catalog == SequenceRelationId || catalog == DependRelationId;
}

/* `names` are those of the tables, their indexes and their sequences. */
bool unlisted_may_count(PlannerInfo *root, List *names)
{
    if (is_second_try(root))
        return false;
    for (int is_of_toast = 0; is_of_toast <= 1; is_of_toast++) {
        Proof proof = {.root = root, .is_of_toast = is_of_toast};
        List *rows = missing_rows(names, is_of_toast);
        int before;

        for (int at = 1; at < root->simple_rel_array_size; at++) {
            if (root->simple_rel_array[at] != NULL && IS_SIMPLE_REL(root->simple_rel_array[at]))
                proof.doubted = bms_add_member(proof.doubted, at);
        }
        do {
            before = bms_num_members(proof.doubted);
            for (proof.relation = -1; (proof.relation = bms_next_member(proof.doubted, proof.relation)) >= 0;) {
                if (is_cleared(&proof, rows))
                    proof.doubted = bms_del_member(proof.doubted, proof.relation);
            }
        } while (bms_num_members(proof.doubted) < before);
        if (before > 0)
            return true;
    }
    return false;
}
