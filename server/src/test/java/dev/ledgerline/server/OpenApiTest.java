package dev.ledgerline.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.PlanEnd;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.api.SplitPlan;
import dev.ledgerline.api.Summary;
import dev.ledgerline.api.SummaryRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.VacuumReport;
import dev.ledgerline.api.VerifyReport;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.server.http.Route;
import io.swagger.v3.parser.OpenAPIV3Parser;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenApiTest {
    private static JsonNode description;
    private static List<Route> routes;

    @BeforeAll
    static void fetch(@TempDir Path folder) {
        try (Served served = new Served(folder)) {
            description = served.get("/openapi.json").expect(200).json();
            routes = served.coordinator().routes();
        }
    }

    @Test
    void theDescriptionIsValid() {
        assertThat(new OpenAPIV3Parser().readContents(description.toString()).getMessages())
                .isEmpty();
    }

    @Test
    void itHasExactlyTheRoutesThatAreServedWithTheirRolesAndParameters() {
        List<String> described = new ArrayList<>();
        for (var path : description.get("paths").properties()) {
            for (var method : path.getValue().properties()) {
                JsonNode operation = method.getValue();
                described.add(line(
                        operation.get("operationId").asText(),
                        method.getKey().toUpperCase(Locale.ROOT),
                        path.getKey(),
                        operation.get("x-role").asText(),
                        queryParameters(operation)));
            }
        }
        assertThat(described)
                .containsExactlyInAnyOrderElementsOf(routes.stream()
                        .map(route ->
                                line(route.name(), route.method(), route.path(), route.role(), route.parameters()))
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                CommitInfo.class,
                Field.class,
                Lease.class,
                MergeInfo.class,
                MergeRequest.class,
                PlanEnd.class,
                PlanRequest.class,
                Split.class,
                SplitPlan.class,
                Summary.class,
                SummaryRequest.class,
                TableChange.class,
                TableDefinition.class,
                TableInfo.class,
                VacuumReport.class,
                VerifyReport.class
            })
    void eachSchemaHasTheFieldsOfItsRecord(Class<?> type) {
        assertThat(description
                        .at("/components/schemas/" + type.getSimpleName() + "/properties")
                        .fieldNames())
                .toIterable()
                .containsExactlyInAnyOrderElementsOf(Arrays.stream(type.getRecordComponents())
                        .map(RecordComponent::getName)
                        .toList());
    }

    @Test
    void everyErrorCodeIsListed() {
        assertThat(description.at("/components/schemas/Problem/properties/code/enum"))
                .extracting(JsonNode::asText)
                .containsExactlyElementsOf(Arrays.stream(ErrorCode.values())
                        .map(ErrorCode::wireName)
                        .toList());
    }

    private static List<String> queryParameters(JsonNode operation) {
        return operation
                .path("parameters")
                .valueStream()
                .map(parameter -> parameter.has("$ref")
                        ? description.at(parameter.get("$ref").asText().substring(1))
                        : parameter)
                .filter(parameter -> parameter.get("in").asText().equals("query"))
                .map(parameter -> parameter.get("name").asText())
                .toList();
    }

    private static String line(String name, String method, String path, Object role, List<String> parameters) {
        return name + ": " + method + " " + path + " for " + role + " with "
                + parameters.stream().sorted().toList();
    }
}
